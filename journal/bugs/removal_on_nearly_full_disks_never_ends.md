# removal_on_nearly_full_disks_never_ends

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** With 45% of what they held free, four nodes accepted a removal, which had not ended after 105 s.
Release 0.4.0 has it too.

**Cause:** `has_room_to_rewrite` asks for a quarter. Three nodes each need half as much again as four, beside the old
fragments.

**Open:** Counting every disk that refuses batches as full [refused sound
removals](removal_refused_after_adding_room.md). The need should come from the codes of both memberships, which was not
tried.

**Test:** Its script in `tests/known_issues/`.
