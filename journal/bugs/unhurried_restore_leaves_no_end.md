# unhurried_restore_leaves_no_end

**Found by:** a model testing the forwarder's fixes

**Showed:** A cluster was resumed after its backup, and then lost. If the forwarder met the new cluster before the restore, undone findings got no end.

**Cause:** Turning to the empty cluster dropped the open findings, and its bookmark made the restored cluster look known.

**Fix:** The forwarder remembers the progress that it left for a stranger, and takes it up if that turns out to be kin before its first event. A bookmark at 0 does not make a cluster known.

**Cost:** None.

**Test:** `test_each_restore_of_one_backup_has_ends_of_its_own[True]` in `tests/backup/test_lineage.py`

**What stays:** That memory does not outlast [a restart](restore_leaves_finding_without_end.md).
