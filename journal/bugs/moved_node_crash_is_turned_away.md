# moved_node_crash_is_turned_away

**Found by:** a model testing the operator's tools (K16)

**How it showed:** A node at a new address that crashed just after a reboot was turned away as replaced.

**Cause:** Its address was only told in greetings. The leader committed a new incarnation beside the old address.

**Fix:** A node tells its address in its acks, and the leader commits it, at the latest in the entry that gives the new
incarnation.

**Test:** `tests/backup/test_copies.py`, `test_a_new_address_is_committed_so_that_a_new_disk_is_welcome_there`.

**Cost:** It takes effect once the whole cluster speaks protocol 5.
