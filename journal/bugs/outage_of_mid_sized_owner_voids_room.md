# outage_of_mid_sized_owner_voids_room

**Found by:** a model trying to break the fixes to memory

**How it showed:** Nodes of 600, 600 and 315 MB filled while the smaller was down. It returned and was spared. After one crash an acknowledged batch was in no version for 60 s.

**Cause:** An absent node is [no heir](outage_of_small_owner_voids_room.md) only if it is far smaller. Any other counts as one of the others' size, since the ledger forgets its limit.
By reading, so does a far smaller one whose last report is lost with the leader before it is spared.

**Fix:** A `Rooms` record keeps each member's limit in the ledger. While a clearly smaller voter is away, or back and still short of its share, the others multiply what they need
by `intake::shortfall`. They then fill only as far as the cluster could hold after a failure, either with that node or with it spared.
A removal counts an absent node by its recorded limit too. The same nodes then stopped at 240,000 cells in place of 800,000, and published the batch.

**Cost:** With all three up they took 360,000 cells, since the large nodes' refreshes rise more than the small one's, and they judge by their own.
Raising the limits of the others gains less while a member with the old limit is away. Nodes of one size are not affected.

**Rejected:** To spare every smaller node while it is away would halve the room of three nodes that differ by a tenth. To keep its limit as the smallest would never end the filling,
since only that node can say that it is full. A count of tiles does not tell whether a node has its share again, since tiles differ in width.

**Test:** `tests/test_room_of_absent_nodes.py`, and `AMidSizedOwnerBoundsTheRoomWhileItIsAway` with the three tests after it in `src/cluster/leader/capacity_test.cc`.
