# late_pipe_gives_up_in_outage

**Found by:** a model testing the clients

**How it showed:** A named pipe was made after its follower had started. An outage longer than `--patience` lost the rows in hand, and the CSV writer's later rows too, with exit 1.

**Cause:** Whether the path was a pipe, and so needed patience without end, was decided once at the start.

**Fix:** A follower's patience has no end from when it opens a pipe.

**Test:** `test_a_pipe_that_is_made_late_outlasts_the_patience` in `tests/ingest/test_ingest_pipes.py`.
