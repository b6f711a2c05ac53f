# rsync_restore_reuses_versions

**Found by:** a model testing storage

**How it showed:** After a reboot and a restore with rsync, version numbers were used again.

**Cause:** The seal never changed, so rsync left it.

**Fix:** Each start makes a new seal, and any record of another marks a copy. See [restores.md](../restores.md).

**Test:** `test_a_restore_in_place_is_seen_after_a_reboot` in `tests/backup/test_backup.py`.

**Cost:** Five syncs at each start.
