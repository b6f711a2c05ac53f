# removal_of_returning_node_voids_room

**Found by:** a model testing removals

**How it showed:** On a full cluster of four, a removal got 202 if it came just as that node returned. The next crash then
stopped publishing.

**Cause:** `have_room_without` passed any worker with no tiles, as one is until a version has given it some again.

**Fix:** A voter with no tiles is weighed like one that is away, unless it is spared.

Reading the disk check showed a like mistake: `can_recode_without` counted other nodes that were down as having room. It now
counts only workers, as the writers do.

**Tests:** `CapacityTest.AndThatOfANodeThatIsBackAndHasNoTilesYet` and `RemovalTest.ANodeThatIsDownTakesNoFragments`.

**Cost:** On tight disks a removal may get 409 until another node that is down is back.
