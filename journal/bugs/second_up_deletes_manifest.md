# second_up_deletes_manifest

**Found by:** a model testing the operator's tools

**How it showed:** A second `up` on a folder in use deleted `cluster.json`, and then failed.

**Cause:** Nothing locked the folder.

**Fix:** `up` locks it first.

**Test:** `tests/operations/test_up.py`, `test_a_second_up_harms_nothing`.
