# replaced_pipe_loses_rows_silently

**Found by:** a model testing the fixes of pipes

**How it showed:** During an outage a job made a named pipe anew, wrote it with `O_RDWR` and removed it. Its 100 rows were lost, with exit 0. Before 91854c6 they were lost with exit 1.

**Cause, from the code:** Only the main loop opens a pipe, and it was waiting for the cluster. `Watcher::let_go` reports no pipe as unread, even one that was never opened.

**Open in 0.5.0.** No fix was tried. The error should stay for a pipe that was never opened. A writer that opens the pipe only for writing waits for the follower instead.

**How it ended.** Right. The watcher opens each new pipe on its own thread, and the pipe is emptied into a spool during the outage.

**Tests:** `test_pipes_that_are_made_and_removed_in_an_outage_are_read` in `tests/ingest/test_ingest_pipes.py`.
