# backfill_across_the_upgrade_counts_twice

**Open.**

0.7.0 counted what was open at the start of a feed's first log, and kept those connections on its shelf so that an earlier log would not count them again. 0.8.0 does not read the shelf. So if the earlier log is sent after the upgrade, it counts their beginnings. It happens at one seam of a feed, once.

**Not built:** a reader for the shelf, which would serve only this case.

**Test:** `tests/known_issues/test_unsure_bounds.py`, with `TIDECP_PREVIOUS` naming 0.7.0.
