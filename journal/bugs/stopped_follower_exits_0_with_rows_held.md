# stopped_follower_exits_0_with_rows_held

**Found by:** a model testing `ingest` after a pass of fixes.

**How it shows:** A followed file ends with a flow that another log begins with. A follower that is then stopped exits with 0, and its summary says `1 not acknowledged`.

**Cause:** The row waits for the next one to show whether that log is joined here, and the exit code heeds only failed files.

**Still open:** Nothing was tried. To exit with 1 whenever a row is not acknowledged would also fail an orderly stop in the middle of a file. A last visit that settles the trial seems better.

**Test:** `test_a_follower_is_stopped_at_a_row_that_begins_another_log` in `tests/test_ingest_chance.py`. It is expected to fail.
