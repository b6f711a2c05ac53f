# barred_holder_stops_versions

A lead from a model running the soak: batches got 429 for 30 s while the one node with their data was barred.

- **Reproduced** in the simulation. Two of three nodes acknowledge batches, and one of those loses its disk. The other is slow, and is barred. The refusal then advised to restore a backup, though nothing was lost, and nothing had been repaired.
- **Cause.** The leader took a barred node back for a majority or for its memory, but not for its data. Only workers count as holders, and a bar ends only while versions flow.
- **Open.** `pardon_holders` kept such a node at work until the repair had ended. That caused [slow_only_holder](slow_only_holder.md), and was undone. On processes, with the holder running 2% of the time, batches now pause for 5 to 7 s. In the simulation, at 1,000 times its usual slowness, the refusal still comes.
- **Left to try.** Count a barred node that answers as a holder without making it compute, or let a repair's checkpoint run behind a closed gate.
- **Test.** `Stalls.DISABLED_ASlowNodeThatAloneHoldsABatchCausesNoRefusal`.
