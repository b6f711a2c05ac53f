# trusted_clone_takes_over_joiner

**Found by:** a model testing the fixes to agreement

**How it showed:** With `--trust-rebooted-disks`, a clone of whole disks that started with `--moved` called a member of the original, and the two clusters mixed.

**Cause:** A sound disk at a new address counted as the very one that had run at the old address. The flag makes a disk sound with no witness.

**Fix:** Only a witness proves that.

**Test:** `test_trust_in_reboots_does_not_hide_a_disk_that_has_moved` in `tests/backup/test_copies.py`.

**Cost:** Disks that are moved need a resume with that flag too.
