# copy_waits_after_add_and_remove

**Found by:** a model testing the fixes to agreement

**How it showed:** `tidecp up` on a copied DIR waited for ever, once a node had joined and the last founder had been removed. 0.4.0 has it too.

**Cause:** `identify()` took a `--peers` list that was as long as the members for theirs, so the joiner got the removed founder's address, and was awaited there.

**Fix:** `up` tells its nodes that a place in its list is always the id.

**Test:** `tests/backup/test_copies.py`, `test_up_resumes_a_copy_whose_cluster_gained_one_node_and_lost_another`.

**Cost:** None.
