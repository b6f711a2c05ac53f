# trial_restore_takes_over_backup

**Found by:** a model testing backups

**Showed:** After one backup of a trial restore, the live cluster's backups into that folder were refused.

**Cause:** A cluster that was restored from a folder's backup became its owner.

**Fix:** A restore elsewhere becomes the owner only with `--take-over`. See [the lineage](../lineage.md).

**Cost:** After a real restore at other addresses, that flag is needed once.

**Test:** `test_a_trial_restore_gets_the_folder_only_if_told` in `tests/backup/test_lineage.py`
