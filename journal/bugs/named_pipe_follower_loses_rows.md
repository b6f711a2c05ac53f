# named_pipe_follower_loses_rows

**Found by:** a model testing the clients and connectors

**How it showed:** `--follow` on a named pipe dropped the rows that it had read, 100 of 300, when an outage outlasted `--patience`. 0.4.0 has it.

**Cause:** The fix for [standard input](follower_of_pipe_gives_up.md) knew a pipe by the path `-`.

**Fix:** Any followed path that is a pipe waits for the cluster for ever.

**Test:** `test_a_follower_of_a_named_pipe_waits_past_its_patience` in `tests/ingest/test_ingest_watching.py`.
