# removal_refused_after_adding_room

**Found by:** a model trying to break the fix of
[full_disk_holds_removal_and_joiners](full_disk_holds_removal_and_joiners.md)

**How it showed:** Three full nodes could not be swapped for larger ones one at a time. Each removal got 409 until the
new ones were a majority.

**Cause:** That fix counted a disk as full once it refused batches, which is while it still has room for the checkpoints
that a removal writes.

**Fix:** It counts only if it could not take a quarter of what it holds again.

**Test:** `Room.ARemovalGoesOnWhileDisksOnlyLackTheRoomForBatches`.
