# wiped_joiner_cannot_return

**Found by:** a model checking histories of faults (K20)

**How it showed:** A member that lost its disk could not return, since its contacts had been removed.

**Cause:** It did not listen for the leader, which was calling it.

**Fix:** While it asks, the node listens on its peer port. If no contact can answer, it takes the id that a member calls
it by.

**Test:** `tests/operations/test_joining.py`, `test_an_emptied_member_learns_its_id_from_a_caller`.
