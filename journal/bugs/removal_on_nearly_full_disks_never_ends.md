# removal_on_nearly_full_disks_never_ends

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** With 45% of what they held free, four nodes accepted a removal, which had not ended after 105 s.
Release 0.4.0 has it too.

**Cause:** `has_room_to_rewrite` asked for a quarter. Three nodes each need half as much again as four, beside the old
fragments.

**Fix:** Each node reports its room. The leader adds up the objects that would be unsafe without the node, and refuses
unless enough disks can take their new fragments at some k (`can_recode_without`). That is asked for a stopped node too.

**Tests:** `Room.ARemovalIsRefusedUntilTheDisksHaveRoomForTheLargerFragments`, and `cluster/leader/removal_test.cc`.

**Cost:** The overlap of a large save's parts is an estimate on the safe side, so a removal that would just have fitted
may get 409. Disks that fill after the 202 still hold it up until they get room.

**Rejected:** Counting every disk that refuses batches as full, which [refused sound
removals](removal_refused_after_adding_room.md).
