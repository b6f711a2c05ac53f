# second_restore_reuses_ids_of_ends

**Found by:** a model testing the forwarder's fixes

**Showed:** When one backup was restored twice, two different ends had one `cluster` and `id`.

**Cause:** Both restores went on from the same bookmark, and numbered from a fixed distance after it.

**Fix:** The distance depends on the restored cluster's random id, so a repeat still has the same ids.

**Cost:** There are 500 million distances. Two restores that each undo n findings overlap with a chance of about n in 250 million.

**Test:** `test_each_restore_of_one_backup_has_ends_of_its_own` in `tests/backup/test_lineage.py`
