# K23

**Found by:** the measurements of release 0.4.0

**Open.** Resident memory doubled in a soak of 40 minutes with no restarts. It has not been traced, nor measured on this
release.

**Test:** `tests/test_known_issues.py`, `test_resident_memory_stays_level_with_no_restarts`, on request. It has not been run yet.
