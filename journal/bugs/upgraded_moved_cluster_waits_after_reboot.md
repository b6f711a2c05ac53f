# upgraded_moved_cluster_waits_after_reboot

**Found by:** a model testing the fixes to agreement

**How it showed:** A cluster that had been moved under 0.4.0 asked for a resume if its first start on this release followed a reboot of all.

**Cause:** 0.4.0 never logged the new addresses, so with no witness its folders looked like clones of whole disks.

**Fix:** 0.4.0 did log the URL of each boot. Below protocol 5, a node whose last committed boot had its present URL is no clone.

**Test:** `tests/upgrade/test_previous_protocol.py`, `test_a_cluster_that_moved_before_its_upgrade_goes_on_after_a_reboot`.

**Cost:** None.
