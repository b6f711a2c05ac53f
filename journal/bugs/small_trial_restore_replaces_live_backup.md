# small_trial_restore_replaces_live_backup

**Found by:** a model testing the fixes of backups

**Showed:** A trial restore with a shorter retention replaced the live cluster's backup, and left 2,000 of 12,000 flows.

**Cause:** An equal count of batches was taken for equal flows.

**Fix:** A descendant elsewhere must also keep at least as many hours.

**Cost:** None.

**Test:** `test_a_trial_that_keeps_less_leaves_the_backup` in `tests/backup/test_lineage.py`
