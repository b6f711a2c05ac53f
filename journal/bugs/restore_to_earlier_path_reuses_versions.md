# restore_to_earlier_path_reuses_versions

**Found by:** a model testing the operator's tools

**How it showed:** A backup that was copied to a path where the cluster had last run at its time went on with no jump.

**Cause:** A matching witness overruled the seal.

**Fix:** A copy is damaged whatever the witness says. See [restores.md](../restores.md).

**Test:** `test_a_copy_is_seen_although_the_witness_matches` in `tests/backup/test_backup.py`.

**Cost:** Most folders copied to new disks at once, at the same paths, now need `tidecp resume`.
