# removal_passes_memory_limit

**Found by:** a model testing the operator's tools

**How it showed:** Nodes were removed one at a time from a well filled cluster of five, and those that stayed passed
their limit. A removal cannot be taken back.

**Cause:** Each worker reports the fewest workers with which its share would fit, but only a failure asked for that.

**Fix:** A removal first asks the leader, and gets 409 if fewer would stay (`cluster/leader/removal.cc`). A node that is
down has no tiles, so it can always be removed.

**Test:** `LimitsTest.ANodeIsRemovedOnlyIfTheOthersHaveRoomForItsTiles`.

**Cost:** None.
