# removal_of_stopped_node_voids_room

**Found by:** a model testing cells and memory

**How it showed:** One of four full nodes was stopped and then removed, where a running one gets 409. After one more crash,
an acknowledged batch was not published.

**Cause:** The [check for room](removal_voids_room_for_failure.md) passed any node that had no tiles, as a stopped one has not.

**Fix:** A voter that is away is checked too, unless it would get no tiles.

**Test:** `CapacityTest.SoDoesThatOfANodeThatWasStoppedFirst`.

**Cost:** A full cluster may have to replace a dead machine, or add a node before it removes it.
