# upgraded_moved_cluster_waits_after_reboot

**Found by:** a model testing the fixes to agreement

**Open.** A cluster that was moved under 0.4.0 asks for a resume if its first start on this release follows a reboot of all.

**Cause:** 0.4.0 never logged the new addresses, so with no witness its folders look like copies.

Nothing is lost.
