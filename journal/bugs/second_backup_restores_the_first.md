# second_backup_restores_the_first

**Found by:** a model testing the operator's tools

**How it showed:** The manual's backup, run twice and restored, brought back the first backup.

**Cause:** `cp -a` copies into a target that exists.

**Fix:** The recipe copies to a new folder, syncs it and renames it. A node refuses a restored folder that has another
inside, since such backups exist.

**Test:** `tests/backup/test_backup.py`, which runs the manual's own lines.

**Cost:** The backup disk holds two backups.
