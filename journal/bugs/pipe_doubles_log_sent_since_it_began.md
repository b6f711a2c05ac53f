# pipe_doubles_log_sent_since_it_began

**Found by:** a model testing the fixes of pipes

**How it showed:** Another run sent a JSON log after a lasting pipe had begun. The same log then came down that pipe, and its 1,000 rows counted twice, with exit 0.

**Cause, from the code:** `Starts::learn` runs only when a stream begins, so the pipe does not know the logs that were sent since.

**Open in 0.5.0.** No fix was tried. A stream could learn the starts again after each pause. A followed file to which such a log is appended may have the same fault.

**How it ended.** Right. A run asks again for the logs that begin in the hours of its rows, at most once a second ([the cursor](../cursor.md)).

**Tests:** `test_a_lasting_pipe_knows_a_log_that_another_run_has_sent_since_it_began` in `tests/ingest/test_ingest_pipes.py`.
