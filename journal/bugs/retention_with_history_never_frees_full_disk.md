# retention_with_history_never_frees_full_disk

**Found by:** a model testing the core

**How it showed:** A full cluster that was given a history expired nothing, and refused batches for good.

**Cause:** One filing wrote a second copy of all leaving hours before the window could move.

**Fix:** A filing ends at the last bin that most disks have room for. Bins before the history need none, so they go first. A second `BeginFiling` shortens the filing and leaves the end of the traffic, so no format changed.

**Cost:** On a tight disk the window moves in several steps, each with a full refresh.

**Test:** `test_a_new_history_frees_a_disk_with_no_room_for_a_second_copy` in `tests/storage/test_history_room.py`.
