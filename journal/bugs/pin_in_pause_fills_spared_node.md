# pin_in_pause_fills_spared_node

**Found by:** a model trying to break the fixes to memory

**How it showed:** One pin at a member with no tiles, while the large node paused for 6 s, took that member from 30 to 100 of 80 MB.

**Cause:** A node whose writer does not answer writes the pin itself, and a writer holds whole shares.

**Fix:** A node that was spared and has no tiles asks the owners in turn. In one run its peak then stayed at 34 MB. If it reaches none for 10 s, the pin gets 503.

**Test:** `ANodeThatIsTooSmallForTilesLeavesAPinToTheOwners` in `src/node/keeper_test.cc`. A test with processes would rest on a margin of memory or traffic.
