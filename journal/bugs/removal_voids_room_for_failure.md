# removal_voids_room_for_failure

**Found by:** a model testing the fixes to memory limits

**How it showed:** One of four full nodes was removed with 202. One crash then left an acknowledged batch unpublished.

**Cause:** A removal asked whether the tensor fits all that stay, with no reserve.

**Fix:** It must also fit those that outlast a largest minority of them, with the margin that a node plans with. A removal that leaves as much room as the nodes had planned with needs no margin.

**Test:** `CapacityTest.ARemovalLeavesRoomForAMinorityOfTheRest`, and `AFullClusterCanLoseAMemberThatAddedNoRoom`.

**Cost:** More removals get 409. That of a node that is down is still granted, since its tiles have moved already.
