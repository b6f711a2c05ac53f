# barred_holder_stops_versions

A lead from a model running the soak: batches got 429 for 30 s while the one node with their data was barred.

- **Reproduced** in the simulation. Two of three nodes acknowledge batches, and one of those loses its disk. The other is slow, and is barred. The refusal then advised to restore a backup, though nothing was lost, and nothing had been repaired.
- **Cause.** The leader took a barred node back for a majority or for its memory, but not for its data. Only workers count as holders, and a bar ends only while versions flow.
- **A fix that failed.** `pardon_holders` kept such a node at work until the repair had ended. That caused [slow_only_holder](slow_only_holder.md), and was undone.
- **Fix.** If data is unreadable without a node that is left out and answers, the leader records that node's boot again, as for a standby in an upgrade. It then counts as a holder, and computes nothing. No refusal advises a restore any more.
- **Test.** `Stalls.ASlowNodeThatAloneHoldsABatchCausesNoRefusal`.
