# witness_handed_back_in_new_form

**Found by:** a model testing upgrades

**How it showed:** Under protocol 4, after a reboot, this release was killed 30 ms into its start. Release 0.4.0 then took
the disk for damaged, where it was only unproven. That was 1 of 280 steps.

**Cause:** From the code: the witness got the name that 0.4.0 reads, but kept this release's longer form until the first write of the
log had ended. 0.4.0 cannot decode that.

**Fix:** The witness is rewritten in the old form before it is renamed.

**Test:** `Storage.AWitnessThatIsHandedBackHasTheOldFormBeforeAnyWrite`. The kill itself was not reproduced.

**Cost:** None.
