# restore_of_moved_cluster_turns_late_node_away

**Found by:** a model testing the operator's tools

**How it showed:** A moved cluster kept `--moved`, and later had a machine replaced. After a restore in place, that member started late, and was turned away for good with `different clusters`.

**Cause:** With `--moved`, a restored folder took every address from `--peers`, which still named the replaced machine. The resume committed that address for the absent member.

**Fix:** The folder notes the list with which it has caught up (`peers-CHECKSUM-INDEX`). A node that is where its log says takes nothing more from that list.
A list that differs, or has `--moved` for the first time, counts as before.

**Test:** `test_a_restore_in_place_forgets_no_replacement_since_a_move` in `tests/backup/test_copies.py`.

**Cost:** A second move to the very same list looks like a restore in place to a node that keeps its address. The operator must delete the note for that.

**Not chosen:** To ignore the list whenever the node is where its log says. A copy in which only some nodes move would then call its original.
`test_a_copy_that_keeps_some_addresses_calls_only_its_peers` guards that.
