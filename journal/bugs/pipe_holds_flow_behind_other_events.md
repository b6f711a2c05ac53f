# pipe_holds_flow_behind_other_events

**Found by:** a model testing the clients and connectors.

**How it showed:** A flow in a pipe waited for as long as other events followed.

**Cause:** The reader returned only for an entry or a silence.

**Fix:** It returns after 200 ms of rows that are left out.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_flow_in_a_pipe_is_sent_while_other_events_follow`.

**Cost:** None.
