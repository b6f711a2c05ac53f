# restart_of_far_smaller_node_shrinks_room

**Found by:** a model undoing the cause of [restart_of_smaller_node_refuses_for_good](restart_of_smaller_node_refuses_for_good.md)

**How it showed:** Nodes of 560, 560 and 230 MB held 200,000 cells, and the first needed about 400 MB. After a restart of the smallest it planned with 560 MB or more, and every batch got 429.
With no restart the cluster went on taking batches.

**Cause:** A far smaller node [is spared as it leaves](outage_of_small_owner_voids_room.md), and here it stayed so once it was back. Each large node then keeps room for twice its need, in place of one and a half times.
That should never hold less than the small node allowed. But the root's rise is that of [the whole tensor](first_batch_is_fitted_on_one_node_past_its_limit.md) while that is small, and it is doubled too,
though a failure would not add to it.

**Open.** No fix was built. To stop sparing would bring back a batch that is acknowledged and never published, which is worse.
To leave the root's rise out of the reserve needs what [k21](k21_three_small_nodes_refuse_for_good.md) lacks: a way to tell the fixed part of a rise from the rest.

**Test:** `test_batches_are_taken_after_the_restart_of_a_far_smaller_node` in `tests/test_known_issues.py`, which is expected to fail.

At the limits above it passed now and then, and so failed CI. The root's rise in one early refresh, which it learns from samples of its resident memory, was 113 to 152 MB in 12 runs.
From 122 MB up it planned with 534 to 602 MB after the restart, and refused for good. At 113 MB, twice, it planned with about the 523 MB at which a refusal begins, and took batches between refusals.
With limits of 460, 460 and 235 MB the refusal lasted in 9 of 9 runs, and 2 of 2 runs with no restart passed. It still rests on measured memory, so a pass is no error.

**How it ended:** Fixed in 0.6.0 by [prices and budgets](../memory-budgets.md). The room follows from the members' limits, whoever is spared, and a rise is no longer learnt. The test is now an ordinary one in `tests/memory/test_memory_budgets.py`.
