# copy_replaces_originals_backup

**Found by:** a model testing backups

**Showed:** A copy's backup replaced the original's newer one, with exit status 0.

**Cause:** The manifest had only the first id, which a copy shares.

**Fix:** The manifest names its owner's lineage, addresses and progress. A descendant replaces it only if it has all its batches and runs in its place. See [the lineage](../lineage.md).

**Cost:** The manifest has format 2. A cluster that was moved, or put back to before its last backup, needs `--take-over` once.

**Test:** `test_a_copy_does_not_replace_its_originals_backup` in `tests/backup/test_lineage.py`, and `test_a_resume_keeps_the_backups_that_it_has_all_of`
