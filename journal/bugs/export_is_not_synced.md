# export_is_not_synced

**Found by:** a model testing storage

**How it showed:** After a power loss, an export that had exited 0 was empty files under their final names (K6).

**Cause:** Neither the files nor the folder were synced.

**Fix:** `ExportFolder` syncs each file, takes the old `version.json` away, renames the rest, and names the new
`version.json` last, with a sync of the folder between the steps.

**Test:** `tests/api/test_clients.py`, `test_an_export_is_on_the_disk_before_it_has_its_names`, which reads the system
calls.

**Cost:** An export waits for the disk.
