# going_back_counts_as_reboot

**Found by:** a model testing the operator's tools

**How it showed:** A node that went back to 0.4.0 in the middle of an upgrade counted as rebooted. With another node down, the majority answered 503.

**Cause:** This release renamed the witness at its first start, and added a field that 0.4.0 cannot read.

**Fix:** A witness of 0.4.0 keeps its name and form until the cluster speaks protocol 5.

**Test:** `RealEnvTest.TheWitnessOfTheLastReleaseKeepsItsNameUntilItIsTakenOver`. The way back itself was checked by hand with 0.4.0.

**Cost:** None. A node that has rebooted since it last ran 0.4.0 had no such witness, which was [mended later](going_back_after_reboot_counts_as_reboot.md).
