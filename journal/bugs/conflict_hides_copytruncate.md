# conflict_hides_copytruncate

**Found by:** a model testing the clients and connectors.

**How it showed:** A 409 just after a rotation hid the rotation.

**Cause:** Going back to the start of the file cleared the only sign of a truncation.

**Fix:** The watcher notes truncations, and a reader gives no bytes of a file that lacks its mark. See
[Rotation](../rotation.md).

**Test:** `src/tools/ingest/rotation_test.cc`, `AFollowerSendsEachRowOnceThroughOutages`.

**Cost:** None.
