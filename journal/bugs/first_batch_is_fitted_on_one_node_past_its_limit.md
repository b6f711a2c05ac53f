# first_batch_is_fitted_on_one_node_past_its_limit

**Found by:** a model testing the core, and by `test_a_spoofed_flood_is_refused_before_a_node_is_killed`, which failed in one run of twelve

**How it showed:** Five nodes of 300 MB took one batch of 350,000 flows between new hosts. The first peaked at 427 MB and the others at 97. In the flood, the first
node reached 595 of 500 MB in a run that stopped at 494,000 cells, and about 300 in those that had passed 500,000.

**Cause:** A batch is priced as shared among the workers. But a tensor of under 500,000 cells was gathered and solved on the root, whatever its rows and that node's limit.

**Fix:** It is gathered only if nine copies of its rows and 200 bytes a cell fit 40% of the root's limit. The same batch then took each node to 146 MB.
A small tensor that stays spread pays for the collective steps of its refreshes. While a member may run 0.4.0, the old rule holds.

**Test:** `test_a_young_tensor_is_not_gathered_on_a_node_that_cannot_hold_it` in `tests/memory/test_shared_room.py`.
