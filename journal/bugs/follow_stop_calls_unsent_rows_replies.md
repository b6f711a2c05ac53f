# follow_stop_calls_unsent_rows_replies

**Found by:** a model testing the clients and connectors.

**How it showed:** A stopped follower called unsent requests replies.

**Cause:** Waiting rows were tallied as replies.

**Fix:** They are counted as left for a later run. Those of a file that was rotated away are sent first, or the exit code is
1.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_stopped_follower_does_not_call_waiting_flows_replies`.

**Cost:** None.
