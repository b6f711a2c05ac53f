# old_build_refused_by_format_counts_as_reboot

**Found by:** a model testing the operator's tools

**How it showed:** One start of 0.4.0 on a control file of format 3 made the node count as rebooted.

**Cause:** 0.4.0 left an empty witness, which this release preferred to its own.
[restarted_old_build_still_counts_as_reboot](restarted_old_build_still_counts_as_reboot.md) has the fix and the test.
