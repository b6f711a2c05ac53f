# restart_of_far_smaller_node_shrinks_room

**Found by:** a model undoing the cause of [restart_of_smaller_node_refuses_for_good](restart_of_smaller_node_refuses_for_good.md)

**How it showed:** Nodes of 560, 560 and 230 MB held 200,000 cells, and the first needed about 400 MB. After a restart of the smallest it planned with 560 MB or more, and every batch got 429.
With no restart the cluster went on taking batches.

**Cause:** A far smaller node [is spared as it leaves](outage_of_small_owner_voids_room.md), and here it stayed so once it was back. Each large node then keeps room for twice its need, in place of one and a half times.
That should never hold less than the small node allowed. But the root's rise is that of [the whole tensor](first_batch_is_fitted_on_one_node_past_its_limit.md) while that is small, and it is doubled too,
though a failure would not add to it.

**Open.** No fix was built. To stop sparing would bring back a batch that is acknowledged and never published, which is worse.
To leave the root's rise out of the reserve needs what [k21](k21_three_small_nodes_refuse_for_good.md) lacks: a way to tell the fixed part of a rise from the rest.

**Test:** `test_batches_are_taken_after_the_restart_of_a_far_smaller_node` in `tests/test_room_of_absent_nodes.py`, which is expected to fail.
