# log_after_torn_one_loses_first_row

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** After a log that ended in a torn line, the next lost its sound first row, or counted twice.

**Cause:** That row was skipped, so the log's name depended on its neighbour.

**Fix:** A sound first row is sent. The run still says that rows may be missing.

**Test:** `test_a_torn_log_arrives_after_the_next_was_sent` in `tests/ingest/test_ingest_neighbours.py`.
