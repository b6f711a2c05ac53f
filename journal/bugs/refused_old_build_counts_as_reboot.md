# refused_old_build_counts_as_reboot

**Found by:** a model testing the fixes to agreement

**How it showed:** 0.4.0 was started after the protocol had risen, and stopped. Back on this release, a lone node answered 503 until `tidecp resume`.

**Cause:** 0.4.0 finds no witness under its name, and leaves one that says so. This release preferred that to its own.

**Fix:** Where both witnesses end the log at the same checksum, 0.4.0 has written nothing, and this release believes its own.

**Test:** `Witnesses.AStartOfTheLastReleaseThatWroteNothingIsNoReboot`.

**Cost:** None. If 0.4.0 does write the log, it has run as a rebooted node, and the log says so.

**Rejected:** Always preferring this release's witness. It is stale after a real return to 0.4.0, such as from a backup.
