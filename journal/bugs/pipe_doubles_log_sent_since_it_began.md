# pipe_doubles_log_sent_since_it_began

**Found by:** a model testing the fixes of pipes

**How it showed:** Another run sent a JSON log after a lasting pipe had begun. The same log then came down that pipe, and its 1,000 rows counted twice, with exit 0.

**Cause, from the code:** `Starts::learn` runs only when a stream begins, so the pipe does not know the logs that were sent since.

**Still open.** No fix was tried. A stream could learn the starts again after each pause. A followed file to which such a log is appended may have the same fault.

**Test:** `tests/known_issues/clients/pipe_doubles_log_sent_since_it_began.py` is expected to fail.
