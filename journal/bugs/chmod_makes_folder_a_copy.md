# chmod_makes_folder_a_copy

**Found by:** a model testing storage

**How it showed:** After `chmod -R` and a power loss, the cluster waited for `resume`.

**Cause:** The seal rested on a change time.

**Fix:** It rests on the time of birth, where the file system keeps one. See [restores.md](../restores.md).

**Test:** `test_a_change_of_modes_makes_no_copy` in `tests/backup/test_backup.py`.
