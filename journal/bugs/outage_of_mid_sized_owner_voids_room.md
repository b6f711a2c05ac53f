# outage_of_mid_sized_owner_voids_room

**Found by:** a model trying to break the fixes to memory

**How it showed:** Nodes of 600, 600 and 315 MB filled while the smaller was down. It returned and was spared. After one crash an acknowledged batch was in no version for 60 s.

**Cause:** An absent node is [no heir](outage_of_small_owner_voids_room.md) only if it is far smaller. Any other counts as one of the others' size, since the ledger forgets its limit.
By reading, so does a far smaller one whose last report is lost with the leader before it is spared.

**Open.** No fix was built. To spare every smaller node while it is away would halve the room of three nodes that differ by a tenth, and refuse batches in each of its restarts.
To keep its limit as the smallest would never end the filling, since only that node can say that it is full. The ledger should record each member's room, and the workers should plan with those of the absent.

**Test:** `AMidSizedOwnerBoundsTheRoomWhileItIsAway` in `src/cluster/leader/capacity_test.cc`, which is disabled.
