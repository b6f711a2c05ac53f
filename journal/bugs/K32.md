# K32

**Found by:** the measurements of release 0.4.0

**Open.** A refresh's work had a max/mean of 1.39 on nine nodes, against 1.25. The planner counts cells and not the
core's rows. No fix was tried.

**Test:** `tests/test_known_issues.py`, `test_a_refresh_is_balanced_on_nine_nodes`, on request. It has not been run yet.
