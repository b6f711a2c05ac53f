# restore_drops_targets_known_good

**Found by:** a model testing backups

**Showed:** An entry that was added to the new cluster was gone after the restore.

**Cause:** The backup's book of findings replaced the cluster's whole.

**Fix:** The record `Restore` adds the cluster's entries to the backup's, from protocol level 7 on. If they do not fit, or the level is lower, the restore is refused and says why.

**Cost:** None.

**Test:** `test_a_restore_keeps_both_known_good_lists` in `tests/backup/test_lineage.py`
