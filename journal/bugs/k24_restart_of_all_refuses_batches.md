# k24_restart_of_all_refuses_batches

**Found by:** a model testing the stored tensor (K24)

**How it showed:** After all nodes restarted, batches were refused "for memory" at 180 of 1,500 MB.

**Cause:** Until its first version a node granted 3% of its memory, and a batch beyond that made the cluster count as full for 3 s more.

**Fix:** Such a node plans with [the share that the ledger records](../room-for-a-minority.md#the-record). A batch beyond that waits up to 5 s for the node to measure its room,
and never makes the cluster count as full.

**Test:** `HeadroomTest.ANodeThatRecoversAcceptsWhatTheRecordedShareLeavesRoomFor`.

**Cost:** A small record in the control log whenever the tensor's memory changes by a sixteenth. The 3% still holds at the first start after 0.4.0.

**A wrong guess:** The wait alone passed the script, but not a recovery of over 5 s.
