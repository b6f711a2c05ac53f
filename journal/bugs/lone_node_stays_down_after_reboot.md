# lone_node_stays_down_after_reboot

**Found by:** a model testing the fixes to agreement

**Open.** This is on purpose. A cluster of one waits for `tidecp resume` after a reboot, where 0.4.0 went on.

**Cause:** It cannot tell its disk from a snapshot of before the cluster grew.

`--trust-rebooted-disks` gives the old behaviour.
