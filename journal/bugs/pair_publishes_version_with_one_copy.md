# pair_publishes_version_with_one_copy

**Found by:** the simulation (K27, seed 11048225), and then on real nodes by a model checking recorded histories

**How it showed:** In a pair, a version published just after a node's return got 410 after the other node's restart,
though it was pinned.

**Cause:** The attempt of one node, as in
[one_wrong_retention_flag_expires_data](one_wrong_retention_flag_expires_data.md). A lone worker has no backup for its
rows.

**Fix:** No attempt of a minority is proposed. A node that is about to stop counts again if the majority needs it, or it
would wait for a hand-over that cannot come.

**Test:** `Pair.NeverComputesOnOneNode` in `src/testing/simulation/retention_test.cc`.

**Cost:** None.
