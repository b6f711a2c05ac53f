# k10_last_row_reply_is_kept

**Found by:** a model testing the clients and connectors.

**How it showed:** A reply that ended a run was stored as a request.

**Cause:** Waiting flows were released at the end of any file.

**Fix:** They are left while the file may go on. A log that is closed between a reply and its request cannot be told from a
finished one, and that reply still stands.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_flow_waits_for_its_opposite_while_its_log_is_open`.

**Cost:** Up to 256 rows of an open log wait for a later run.
