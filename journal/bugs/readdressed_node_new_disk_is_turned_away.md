# readdressed_node_new_disk_is_turned_away

**Found by:** a model testing the operator's tools

**How it showed:** A node whose address had been changed was turned away when its disk was replaced.

**Cause:** As in [moved_node_crash_is_turned_away](moved_node_crash_is_turned_away.md).

**Fix:** The same.

**Test:** `tests/backup/test_copies.py`, `test_a_new_address_is_committed_so_that_a_new_disk_is_welcome_there`.
