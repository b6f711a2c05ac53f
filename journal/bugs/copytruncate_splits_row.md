# copytruncate_splits_row

**Found by:** a model testing the clients and connectors.

**How it showed:** A rotation inside a line lost the row, and stored a half as a false one.

**Cause:** The halves were never joined.

**Fix:** The earlier file gets the rest of its line. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_logrotate_and_a_buffered_writer`.

**Cost:** None.
