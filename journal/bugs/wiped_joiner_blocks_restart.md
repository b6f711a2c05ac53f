# wiped_joiner_blocks_restart

**Found by:** a model testing wide clusters

**How it showed:** After a power loss, a joiner and all its contacts came back empty, and the cluster stayed down.

**Cause:** The joiner opened no port until a contact had told its id, and the election awaited it.

**Fix:** While it asks, the node listens on its peer port. If no contact can answer, it takes the id that a member calls
it by.

**Test:** `tests/operations/test_joining.py`, `test_an_emptied_member_learns_its_id_from_a_caller`.
