# outage_of_spared_node_voids_room

**Found by:** a model testing the fixes to memory limits

**How it showed:** Two large nodes filled up while a spared one was down. After its return, one crash left an acknowledged batch unpublished.

**Cause:** The ledger forgot that a node was spared once it did not work, so the reserve counted it as an heir.

**Fix:** The ledger remembers that until the node works again, or is removed.

**Test:** `CapacityTest.ASparedNodeIsNoHeirWhileItIsAway`.

**Cost:** None beyond the reserve that is kept while it is up.
