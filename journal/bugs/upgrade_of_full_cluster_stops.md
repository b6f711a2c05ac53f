# upgrade_of_full_cluster_stops

Reasoned by the model that wrote [one release computes](../one-release-computes.md), which held that no rule could do better.

- **Reproduced** with the real 0.6.0, on nodes of 150 MB that were filled with new hosts until the refusal lasted. With one of two upgraded, no query of the cells was answered in 120 s. With two of four, the nodes were never all `up`, so an operator who follows the manual waits for ever. An earlier try stopped filling at a 429 that only asked for smaller batches.
- **Cause.** A cluster keeps room for a minority's tiles. The upgrade of an even number of nodes passes through two halves, and the leader starts no attempt on workers that lack the memory.
- **Fix.** If all members answer and they are two halves, the due release computes all the same. Its workers move what does not fit to temporary files, as after a failure. Batches still get 429, since the cluster is full.
- **After.** Every step ended with all nodes up and all 620,000 cells readable. No node passed 128 MB.
- **Cost.** One more recovery in such an upgrade, and the disk for those files.
- **Not changed.** A model of 0.4.0 must be searched again before any version, and that waits for a limit that has room for the search. The refusal says so.
- **Tests.** `tests/upgrade/test_full_upgrade.py`, and `AHalfTakesATensorThatItCannotHoldOnlyOnceAllAreUp`. That replaces `NoHalfTakesATensorThatItCannotHold`, which demanded the bug.
