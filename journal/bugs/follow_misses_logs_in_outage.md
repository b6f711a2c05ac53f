# follow_misses_logs_in_outage

**Found by:** a model testing the clients and connectors.

**How it showed:** Logs that came and went during an outage were lost in silence.

**Cause:** Nobody listed files while a sender waited.

**Fix:** The watcher has a thread of its own. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_logs_are_begun_and_rotated_while_the_cluster_is_away`.

**Cost:** Deleted logs hold their disk space until they are sent.
