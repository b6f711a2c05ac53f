# trial_on_removed_machine_takes_over_backup

**Found by:** a model testing the fixes of backups

**Showed:** A trial restore at a removed node's address became the folder's owner, and the live cluster was refused.

**Cause:** One shared address was taken for proof that the owner is gone.

**Fix:** A restore needs more than half of the owner's addresses.

**Cost:** A real restore on half of the machines or fewer needs `--take-over` once.

**Test:** `test_a_trial_on_a_removed_machine_gets_no_rows_and_no_folder` in `tests/backup/test_lineage.py`
