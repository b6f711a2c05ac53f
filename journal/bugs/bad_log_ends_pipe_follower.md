# bad_log_ends_pipe_follower

**Found by:** a model testing the fixes of pipes

**How it showed:** One damaged gzip log of over 1 MiB in a named pipe ended the follower with exit 1, and later writers hung.

**Cause, from the code:** Since f140d35 a follower ends if it refuses a log whose writer has the pipe open, so that the rest cannot count twice. A busy writer gets SIGPIPE and has no rest, but is treated alike.

**Still open.** No fix was tried. The change stays, since a double count is worse than a loud stop.

**Test:** `tests/known_issues/clients/bad_log_ends_pipe_follower.py` is expected to fail.
