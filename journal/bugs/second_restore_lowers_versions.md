# second_restore_lowers_versions

**Found by:** a model testing the operator's tools

**How it showed:** Half of all second restores of one backup gave lower versions than the first.

**Cause:** The jump had a random part that lay above the clock for weeks after a resume.

**Fix:** Numbers follow the clock alone. See [restores.md](../restores.md).

**Test:** `Skip.*`, and `test_every_number_rises_whichever_backup_is_restored` in `tests/backup/test_backup.py`.

**Cost:** A resume that closely follows another may have to wait.
