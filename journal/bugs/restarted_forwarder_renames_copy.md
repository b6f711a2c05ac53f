# restarted_forwarder_renames_copy

**Found by:** a model testing the forwarder's fixes

**Showed:** After its forwarder restarted, a copy sent events under its original's `cluster`.

**Cause:** The bookmark's name was read but never written, and a missing name stands for the lineage's first id. The test of a move expected just that id, so it passed.

**Fix:** The name is written.

**Cost:** None.

**Test:** `test_a_copy_keeps_its_name_when_its_forwarder_restarts` in `tests/backup/test_lineage.py`
