# copytruncate_unread_log_lost

**Found by:** a model testing the clients and connectors.

**How it showed:** Rows were lost if the log was empty at one look and rotated before the next.

**Cause:** A truncation was seen only by the bytes that had been read.

**Fix:** Each new file that is named as rotated from the log is sent. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_log_is_filled_and_truncated_between_two_looks`.

**Cost:** None.
