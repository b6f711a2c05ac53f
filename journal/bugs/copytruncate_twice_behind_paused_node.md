# copytruncate_twice_behind_paused_node

**Found by:** a model testing the clients and connectors.

**How it showed:** Of two copies made during one wait, the second was lost.

**Cause:** Only the copy that went on from the last row was read.

**Fix:** Each copy is a file of its own. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_logs_are_begun_and_rotated_while_the_cluster_is_away`.

**Cost:** A copy is read from its start.
