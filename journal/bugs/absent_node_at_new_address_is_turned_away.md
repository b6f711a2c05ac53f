# absent_node_at_new_address_is_turned_away

**Found by:** a model testing the fixes to agreement

**How it showed:** A node that had missed a resume, and returned with its folder at a new address, was turned away for good.

**Cause:** A caller from before a resume was admitted only from its listed address, which keeps out the original of a copy.

**Fix:** The greeting says where the caller's own log has it. If the resumed cluster still lists that address, and [knows no later boot there](replaced_machine_retakes_seat_after_resume.md), the caller is that member. A copy lists its own addresses, or none,
so its original stays out. The node counts only once it has a new incarnation, as any absent one does.

**Test:** `tests/backup/test_copies.py`, `test_a_node_that_missed_a_resume_returns_at_a_new_address`.

**Cost:** None.
