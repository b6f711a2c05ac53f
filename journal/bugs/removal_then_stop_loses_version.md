# removal_then_stop_loses_version

**Found by:** a model trying to break the fixes to removals and balance

**How it showed:** One node of five was removed, all were `up`, and another was stopped. Versions of two seconds before
got 503 from every node. Release 0.4.0 has it too.

**Cause:** `has_last_copy` let a node go while one other has its rows. Nobody made a second copy, and `up` did not
wait for that.

**Fix:** A node that is left with the last copy of a readable version's rows is `repairing` until that version expires,
and on SIGTERM it waits as long.

**Tests:** `AfterARemoval.TheStopOfAnotherNodeLeavesEveryVersionReadable`, for a kill and for SIGTERM.

**Cost:** All are `up` about 13 s later after a removal. A crash in that time is a second failure, as it is during any
other repair.

**Rejected:** Making the removal itself wait, since the node stays a backup of new versions until it has lost its vote.
And a third copy, which readers would not look for.
