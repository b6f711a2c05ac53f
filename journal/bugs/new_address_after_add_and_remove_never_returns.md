# new_address_after_add_and_remove_never_returns

**Found by:** a model testing the operator's tools

**How it showed:** After one node had joined and another was removed, a founder that was copied to a new address, or restarted there with `--moved`, stayed down for good.

**Cause:** The founders' `--peers` was as long as the list of members, so `identify()` took it for that, and called each peer by another's id.

**Fix:** Where both readings fit, the one wins under which more peers are where the log has them.

**Test:** `tests/backup/test_copies.py`, `test_a_founder_is_copied_to_a_new_address_after_one_node_came_and_another_went`.

**Cost:** None.

**Wrong guess:** That a wrong reading does no harm, since others would call. Nobody knows the new address.
