# idle_named_pipe_fails_at_stop

**Found by:** a model testing the clients and connectors

**How it showed:** A follower of a named pipe with no writer took 5 s to stop, said falsely that not all was acknowledged, and exited with 1.

**Cause:** It was blocked in `open()`, which passed for a wait for the cluster.

**Fix:** The pipe is opened without blocking, and [stays open](named_pipe_loses_next_writers_rows.md).

**Test:** `test_a_follower_with_no_writer_stops_with_success` in `tests/ingest/test_ingest_pipes.py`.
