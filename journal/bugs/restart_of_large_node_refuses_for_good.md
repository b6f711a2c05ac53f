# restart_of_large_node_refuses_for_good

**Found by:** a model trying to break the fixes to memory

**How it showed:** After one crash and return, every batch was refused while the large node held 33 of 4,000 MB.

**Cause:** Small members that had been spared took the lost tiles, as they should. But no attempt could spare an owner, so they kept even shares for good.

**Fix:** The ledger remembers who was ever spared. If the cluster fills while such a node has tiles, and the others alone would have more room, the leader starts
an attempt that spares it again. It drops its share, and the others rebuild the tiles as after a restart. That costs one recovery.

A small node that always had tiles keeps them. Sparing it would let the tensor outgrow the room for a failure that the cluster has had from its start.

**Test:** `test_a_small_member_gives_back_the_tiles_that_fill_it` in `tests/memory/test_room_for_failures.py`, and `src/cluster/leader/capacity_test.cc`.
