# barred_holder_stops_versions

A lead from a model running the soak: batches got 429 for 30 s while the one node with their data was barred.

- **Reproduced** in the simulation. Two of three nodes acknowledge batches, and one of those loses its disk. The other is slow, and is barred. The refusal then advised to restore a backup, though nothing was lost, and nothing had been repaired.
- **Cause.** The leader took a barred node back for a majority or for its memory, but not for its data. Only workers count as holders, and a bar ends only while versions flow.
- **Fix.** `pardon_holders` keeps those barred or lossy nodes at work without which some acknowledged rows cannot be read. They go once the repair has ended.
- **Limit.** At 3,000 times its usual slowness, every read of that node's fragments times out, and the cluster waits for it. Up to 1,500 times, the repair ends.
- **Test.** `Stalls.ASlowNodeThatAloneHoldsABatchIsNotLeftOut`, which fails without the fix.
