# running_node_can_be_replaced

**Found by:** a model checking histories of faults

**How it showed:** `--replace` was accepted for a node that ran, but had no tiles.

**Cause:** A worker was taken for a running node.

**Fix:** A node runs if it has answered the leader lately.

**Test:** `src/testing/simulation/members_test.cc`, `NoReplacementIsTakenWhileANodeWithNoTilesFollowsTheLeader`.
