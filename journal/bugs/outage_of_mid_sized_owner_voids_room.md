# outage_of_mid_sized_owner_voids_room

**Found by:** a model trying to break the fixes to memory

**How it showed:** Nodes of 600, 600 and 315 MB filled while the smaller was down. It returned and was spared. After one crash an acknowledged batch was in no version for 60 s.

**Cause:** An absent node is [no heir](outage_of_small_owner_voids_room.md) only if it is far smaller. Any other counts as one of the others' size, since the ledger forgets its limit.
By reading, so does a far smaller one whose last report is lost with the leader before it is spared.

**Open.** A fix was built (061e299) and undone. The ledger recorded each member's limit. While a clearly smaller voter was away, or owned too little of the line, the others multiplied
their own need by the ratio of the rooms. Nodes of 200, 200 and 120 MB then stopped at 240,000 cells in place of 800,000, and outlasted the crash.

But a large node's need says little about a small one's: with equal shares, one needed 393 MB and the other 82. So clusters with room refused batches
[while the smaller node was stopped](stop_of_smaller_node_stops_ingest.md), and [for good after its restart](restart_of_smaller_node_refuses_for_good.md).
Those take only plain use. This bug takes a cluster that fills during the outage, and then a crash.

A removal still counts an absent node by its own limit, if the leader has had a report from it.

**Rejected:** To spare every smaller node while it is away would halve the room of three nodes that differ by a tenth, and refuse batches in each of its restarts.
To keep its limit as the smallest would never end the filling, since only that node can say that it is full.

**Test:** `test_a_cluster_that_filled_without_its_smaller_node_outlasts_a_crash_once_that_is_back` in `tests/test_known_issues.py`, which is expected to fail,
and `AMidSizedOwnerBoundsTheRoomWhileItIsAway` in `src/cluster/leader/capacity_test.cc`, which is disabled.

**How it ended:** Fixed in 0.6.0 by [prices and budgets](../memory-budgets.md). The ledger records each member's room, and a price means the same on every node, which the undone fix lacked. The test is now an ordinary one in `tests/memory/test_memory_budgets.py`, beside `AMidSizedNodeBoundsItEvenWhileAway`.
