# read_error_strikes_off_holder

**Found by:** a model testing storage

**How it showed:** One EIO in a recovery of two nodes, and no restart brought the data back.

**Cause:** `Shelf::get` forgot a fragment that failed a read, the ledger erased the holder, and reads asked only
holders.

**Fix:** The shelf reads twice, and keeps a fragment that fails both. A read turns to the other nodes when the holders
do not suffice, so being taken off the list only means not being counted on. See [destruction.md](../destruction.md).

**Test:** `Disks.ReadErrorsInARecoveryLoseNothing`, `Shelf.NodesThatWereTakenOffTheHoldersAreStillAsked`,
`Shelf.AFragmentThatFailedAReadIsReportedAndStillServed`.

**Cost:** A read that is going to fail asks more nodes first.
