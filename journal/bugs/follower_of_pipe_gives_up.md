# follower_of_pipe_gives_up

**Found by:** a model testing the clients and connectors.

**How it showed:** `ingest --follow -` ended with exit 1 after an outage longer than `--patience`, and the rows that it had taken from the pipe were gone.

**Cause:** A pipe is read until it closes, so `--follow` was turned off for it, and its waiting with it.

**Fix:** With `--follow`, the patience for a pipe has no end.

**Test:** `test_a_follower_of_a_pipe_waits_past_its_patience` in `tests/ingest/test_ingest_following.py`.
