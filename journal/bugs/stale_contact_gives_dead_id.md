# stale_contact_gives_dead_id

**Found by:** a model testing the operator's tools

**How it showed:** A removed node that still ran gave a returning machine its former id.

**Cause:** With no leader, a contact answered from its own list of members, however old.

**Fix:** Only the leader gives ids. An id that was taken from a caller is checked with the contacts until the node has a
log.

**Test:** `tests/operations/test_joining.py`, `test_an_emptied_member_learns_its_id_from_a_caller`.
