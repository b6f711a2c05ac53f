# How a pin is kept

A version's rows were in the memory of two fixed nodes. Two of five away, a removal, a full disk or a restart of all lost them, pinned or not.

A pin is now granted only once the rows are in the fragment store, under the rule that holds for a batch: any majority can read them.

- The ledger lists the objects of each kept version (`Keep`). Audits, removals and the collection of garbage treat them as they do the catalog's.
  A vote changes only once they are safe under both memberships, and a node that lost them is `repairing` until they are written again.
- A node that reports any damage is doubted for all the pinned rows that it had when it started, and those are written again. Without that,
  `test_damaged_files_are_repaired` lost a pin: two rotten nodes were `up` a moment before the scrub reached its fragments, and two more then lost their disks.
- The last worker writes for all, and always the latest version, so any number of requests share one write and none queues behind old versions.
  A node that cannot reach it writes for itself. A long write pins its version meanwhile.
- The pin's record comes after the write, and names the version (`PinVersion`). So a request that fails leaves the name's old pin alone.
- The two holders still answer first. One that lacks the rows reads them back from the store. If both are away, the reading node does.
- A disk with no room for batches takes one pinned version, so that a full cluster can still be exported. A second gets 429.
- Pins that an earlier release granted are written once the cluster speaks protocol 5, if their rows still exist.

## What was not chosen

Whole copies on f + 1 disks need no coding, but a cluster of 1,000 would store the model 500 times. Patches on the last kept version would save
room, but then a version that has expired could not be freed, and a repair would have to follow chains. Unpinned versions are not stored: that would be a write of the whole model for each round.

## Cost

The first pin of a version waits for a write of its whole model, and one more record. Each pinned version takes its full size on disk, times the code's expansion.
The writer holds one bundle at a time: about 8 MiB, or one worker's rows if those are more.
