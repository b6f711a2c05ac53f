# restart_of_smaller_node_refuses_for_good

**Found by:** a model testing nodes with unequal memory limits

**How it showed:** Nodes of 600, 600 and 335 MB held 260,000 cells, of which one scanner had 100,000. The first needed 386 MB. After a restart of the smallest, with all three up,
it planned with 849 MB, and every batch got 429. With no scanner the refusal ended as the node got its tiles back. No release had this bug.

**Cause:** The fix of [outage_of_mid_sized_owner_voids_room](outage_of_mid_sized_owner_voids_room.md) kept [more room](stop_of_smaller_node_stops_ingest.md) until the smaller node had its share again,
and judged that by the width of its tiles. Tiles are dealt by their cells, and a scanner's are narrow. So a balanced cluster could look unfilled for ever.

**Fix:** That fix was undone. The first node then planned with 473 MB.

**Cost:** The older bug is open again.

**Test:** `test_batches_are_taken_after_the_restart_of_a_smaller_node` in `tests/memory/test_room_of_absent_nodes.py`.
