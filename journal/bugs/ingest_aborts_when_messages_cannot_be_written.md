# ingest_aborts_when_messages_cannot_be_written

**Found by:** a model testing the clients and connectors.

**How it showed:** `ingest` aborted at a broken row if its messages went to a full disk.

**Cause:** A failed write threw in a thread.

**Fix:** Messages are written without a check, and sending goes on.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_sending_goes_on_when_messages_cannot_be_written`.

**Cost:** None.
