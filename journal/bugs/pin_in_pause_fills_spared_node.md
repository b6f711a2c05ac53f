# pin_in_pause_fills_spared_node

**Found by:** a model trying to break the fixes to memory

**How it showed:** One pin at a member with no tiles, while the large node paused for 6 s, took that member from 30 to 100 of 80 MB.

**Cause:** A node whose writer does not answer writes the pin itself, and a writer holds whole shares.

**Fix:** A node that was spared and has no tiles asks the owners in turn. In one run its peak then stayed at 34 MB. If it reaches none for 10 s, the pin gets 503.

**Test:** `ANodeThatIsTooSmallForTilesLeavesAPinToTheOwners` in `src/node/keeper_test.cc`. With processes, `test_a_small_member_does_not_write_a_pin_for_a_large_one_that_pauses` in `tests/memory/test_room_for_failures.py`.
