# backfill_across_the_upgrade_counts_twice

**How it showed:** 0.7.0 counted what was open at the start of a feed's first log, and kept those connections on its shelf so that an earlier log would not count them again. 0.8.0 did not read the shelf, so the earlier log counted their beginnings.

**Fix:** `ingest/series/old_shelf` reads those pages, with two listings for each day in which a log has the beginning of a connection that stays open. A beginning that they name is left out. Where 0.7.0 had no room to name them all, it is unsure.

The cursors alone would not do. They show that 0.7.0 began a feed after this log, but not which connections it found open, so every open one of the day before would be unsure.

**A limit:** 0.7.0 did not list the flows that have no TCP flags, and would itself have counted those in both logs. Nothing in the cluster names them, so they still count twice at that one seam.

**Test:** `tests/ingest/test_separate_runs.py`, with `TIDECP_PREVIOUS` naming 0.7.0.
