# older_state_in_join_hides_next_log

**Found by:** a model that measured a fix to `ingest` with random logs.

**How it shows:** A join with no headers has an older state of one log, and then another log that was sent. That one's first entry has the cell with which the first log went on. The rest of it counts twice, or the join is refused.

**Cause:** A receipt has an entry's cell and count, but not its time or line. So the entry passes for the first log's next, and the second log's start is never tried.

**Open in 0.5.0:** No fix was built. To try a known log first wherever a run ended would misread a log that truly goes on with those rows, and send what follows them twice.

**How it ended.** Right. The next log is found by its bytes ([the cursor](../cursor.md)). The older state passes if its log is given too, and is refused otherwise.

**Tests:** `tests/ingest/test_ingest_pairing.py`.
