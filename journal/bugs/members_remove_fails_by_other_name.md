# members_remove_fails_by_other_name

**Found by:** a model testing the operator's tools

**How it showed:** `members remove` failed after a minute if `--url` named the leaving node otherwise than it
advertises.

**Cause:** The command then knew no other node to ask.

**Fix:** It learns every node's URL before the removal.

**Test:** `tests/operations/test_joining.py`, `test_an_emptied_member_learns_its_id_from_a_caller`.
