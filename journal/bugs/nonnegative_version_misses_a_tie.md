# nonnegative_version_misses_a_tie

**Found by:** a model that finished [the study of 1,000 versions](../inventory.md#the-study).

**How it showed:** `bench/large_fit.py --factors nonnegative --seeds 88020` is a scene of equal services and crossing scans. The first version after its event 8 had 2.25M cells and a fit of 0.3497, which is 0.9765 of the refit's 0.3581. Its other 11 versions held. Three reruns all missed there by as much, and two also after event 10.

**Open.** The cause was not traced, and no fix was tried.

**Test:** `test_a_nonnegative_version_keeps_its_fit_among_ties`, in `tests/test_known_issues.py`, with `--issues-at-scale`.
