# nonnegative_version_misses_a_tie

**Found by:** a model that finished [the study of 1,000 versions](../inventory.md#the-study).

**How it showed:** `bench/large_fit.py --factors nonnegative --seeds 88020` is a scene of equal services and crossing scans. The first version after its event 8 had 2.25M cells and a fit of 0.3497, which is 0.9765 of the refit's 0.3581. Its other 11 versions held. Three reruns all missed there by as much, and two also after event 10.

**Cause:** Only random starts find that model, and most nonnegative ones lost a column or two in their first sweeps. There were also only six.

**Fixed:** by [the search on a core](../search-on-a-core.md#what-failed-and-wrong-guesses), which runs 32 and regrows lost columns.

**Test:** `test_a_large_nonnegative_scene_that_once_fell_short`, in `tests/model/test_fit.py`, with `--issues-at-scale`.
