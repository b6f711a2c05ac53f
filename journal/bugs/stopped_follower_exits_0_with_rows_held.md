# stopped_follower_exits_0_with_rows_held

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** A followed file ends with a flow that another log begins with. A follower that is then stopped exits with 0, and its summary says `1 not acknowledged`.

**Cause:** The row waits for the next one to show whether that log is joined here, and the exit code heeds only failed files.

**Fix:** A follower that has read a file as far as it goes, and still holds entries of it, names the file at its stop and exits with 1. The next run sends them.
A last visit that sends them would be a guess: the other log may be in the middle of being joined, and would then count twice.

**Cost:** Such a stop exits with 1, although nothing is lost.

**Test:** `test_a_follower_is_stopped_at_a_row_that_begins_another_log` in `tests/ingest/test_ingest_chance.py`.
