# copytruncate_in_folder_reports_failure

**Found by:** a model testing the clients and connectors.

**How it showed:** A followed folder reported errors for copies whose rows were all sent.

**Cause:** A copy with no header was taken for a log of its own.

**Fix:** It inherits the header. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_logrotate_and_a_buffered_writer`.

**Cost:** None.
