# replaced_machine_retakes_seat_after_resume

**Found by:** a model testing the fixes to agreement

**How it showed:** After a resume, a replaced machine came back at a new address and took the seat of its replacement, which was stopped and then stayed out.

**Cause:** The fix for [a node that missed a resume](absent_node_at_new_address_is_turned_away.md) admitted any caller whose log had it at the listed address. A replacement often inherits that address.

**Fix:** The greeting also has the member's last boot by the caller's log, which must be the last that the cluster knows. A replacement has registered a boot of its own.

**Test:** `tests/backup/test_copies.py`, `test_a_replaced_machine_is_turned_away_at_a_new_address`.

**Cost:** A folder that was left out of a restore, and has run since the backup, cannot return at a new address. It returns at its old one, or from the backup, or is replaced.

**Rejected:** Comparing log indexes. A restore rewinds them, so the replaced machine may have the higher one.
