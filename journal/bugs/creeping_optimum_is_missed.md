# creeping_optimum_is_missed

**Found by:** a model that judged [the 2% in 0.8.0](../the-two-percent-in-0.8.0.md).

**How it showed:** the `growing` scene of `creeping_fit`, seed 885008, with `--values count` and signed factors of rank 4. The version of 69 batches had 2.0M cells and a fit of 0.2050, which is 0.9794 of a random start's 0.2093. Another seed had 0.9691.

**Cause:** the better model has three components that cancel. Folds rated it too low, and about one of the search's random starts in a hundred found it.

**Wrong guess:** that calm refreshes tried too few random starts.

**Fix:** [recruits](../recruits.md).

**Test:** `tests/model/test_creeping_optima.py`.

**Cost:** refreshes of such scenes take 17 to 38% longer.
