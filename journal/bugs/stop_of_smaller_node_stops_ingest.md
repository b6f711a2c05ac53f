# stop_of_smaller_node_stops_ingest

**Found by:** a model testing nodes with unequal memory limits

**How it showed:** Nodes of 600, 600 and 330 MB held 200,000 cells, and needed 378, 257 and 181 MB. While the smallest was stopped, the first planned with 670 MB, and every batch got 429.
Nodes of 600, 300 and 300 MB did the same. No release had this bug.

**Cause:** The fix of [outage_of_mid_sized_owner_voids_room](outage_of_mid_sized_owner_voids_room.md) multiplied a node's need by the ratio of its room to that of the absent node.
That took the absent node to need as much as this one, for the same share.

**Fix:** That fix was undone. The first node then planned with 388 MB.

**Cost:** The older bug is open again.

**Test:** `test_batches_are_taken_while_a_smaller_node_is_stopped` in `tests/memory/test_room_of_absent_nodes.py`.
