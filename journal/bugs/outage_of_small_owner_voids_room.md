# outage_of_small_owner_voids_room

**Found by:** a model testing the core

**How it showed:** Nodes of 600, 600 and 200 MB filled while the small one was down. It returned and was spared. After one crash an acknowledged batch was not published.

**Cause:** An absent node counted as no heir only if it was spared when it left. One that had tiles counted as a full heir, and its limit was forgotten.

**Fix:** The attempt that leaves an owner out also spares it, if the others would have more room after a failure without it than with it. They then keep the room for a failure
by themselves. That is never less than the cluster had with it.

An absent node that is less small, over half of the others' size among three, [still counts in full](outage_of_mid_sized_owner_voids_room.md).

**Test:** `AFarSmallerOwnerIsNoHeirWhileItIsAway` in `src/cluster/leader/capacity_test.cc`.
