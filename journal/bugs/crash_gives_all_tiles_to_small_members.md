# crash_gives_all_tiles_to_small_members

**Found by:** a model testing the fixes to memory limits

**How it showed:** When the only large node of three crashed, the two small ones took all tiles, and passed `--memory-limit-mb`.

**Cause:** Only the owners of tiles knew what the tensor takes, and none was left.

**Fix:** [The ledger records it](../room-for-a-minority.md). The small nodes leave the tiles, and refuse batches with that cause. A SIGTERM and a removal had the same
fault, and now hand nothing to them. In the script they stay at 37 of 100 MB.

**Test:** `test_small_members_take_neither_the_rows_nor_the_tiles_of_a_large_one` in `tests/memory/test_room_for_failures.py`, and `src/cluster/leader/capacity_test.cc`.

**Cost:** No version is published until a node with enough memory is there.
