# K22

**Found by:** a model testing cells and memory

**Open.** The first refresh is [fixed](k22_first_refresh_passes_memory_limit.md). Survivors that have all restarted may
still take tiles that do not fit, and the reserve leaves out a recovery's key lists. No fix was tried.

**Test:** `tests/test_known_issues.py`, `test_a_full_cluster_that_restarts_without_two_nodes_stays_within_its_limits`, on request. It has not been run yet.
