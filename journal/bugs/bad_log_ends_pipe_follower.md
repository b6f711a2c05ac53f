# bad_log_ends_pipe_follower

**Found by:** a model testing the fixes of pipes

**How it showed:** One damaged gzip log of over 1 MiB in a named pipe ended the follower with exit 1, and later writers hung.

**Cause, from the code:** Since f140d35 a follower ends if it refuses a log whose writer has the pipe open, so that the rest cannot count twice. A busy writer gets SIGPIPE and has no rest, but is treated alike.

**Open in 0.5.0.** No fix was tried. The change stays, since a double count is worse than a loud stop.

**How it ended.** Right. The rest of a refused writer's bytes is read and dropped, and the next writer is sent. The follower ends only if that writer is still there after 5 s.

**Tests:** `test_a_large_damaged_log_holds_up_no_later_writer` in `tests/ingest/test_ingest_pipes.py`.
