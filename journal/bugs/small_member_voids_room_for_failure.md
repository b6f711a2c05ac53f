# small_member_voids_room_for_failure

**Found by:** a model testing the fixes to memory limits

**How it showed:** With a small member that got no tiles, one crash took a large survivor past `--memory-limit-mb`.

**Cause:** The reserve counted every voter as an heir.

**Fix:** [The ledger says who gets no tiles](../room-for-a-minority.md), and the reserve leaves those out. Survivors that never had that room leave the tiles.

**Test:** `CapacityTest.APairThatWasFullWhenASmallNodeJoinedHasNoRoomForAFailure`, and `Failover.ASparedNodeIsNoHeir`.

**Cost:** Two large nodes and a small one hold only what one large node can.
