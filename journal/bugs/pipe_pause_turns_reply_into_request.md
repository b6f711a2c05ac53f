# pipe_pause_turns_reply_into_request

**Found by:** a model testing the clients and connectors.

**How it showed:** A pause in a pipe stored a reply as a request.

**Cause:** Waiting flows were released after 200 ms of quiet.

**Fix:** They wait for 256 rows or for the end, however long that takes.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_flow_waits_for_its_opposite_while_a_pipe_pauses`.

**Cost:** A quiet pipe of one-way flows can hold up to 256 rows back.
