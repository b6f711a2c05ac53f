# up_while_version_has_one_copy_beside_spared_node

**Found by:** a model testing the operator's tools

**How it showed:** Two large nodes and a spared small one. A version was published while one large node restarted. Once all were `up`, the other was killed, and that version got 503 for the rest of its 10 s.

**Cause:** A spared node holds no rows, so that version had one holder. `left_with_last_copies` looked only for removed members. The versions of a lone node that two others had just joined were overlooked too.

**Fix:** In a cluster of three or more, the only holder of a readable version is `repairing` from when another node could hold rows until that version expires. On SIGTERM it waits as long.
That is the rule [after a removal](removal_then_stop_loses_version.md), and a second copy was rejected for the same reason.

**Cost:** All are `up` about 13 s later in those two cases. A crash in that time is a second failure.

**Wrong guess:** That any version would show it. The first one after a node has left may be saved with the tensor, and a test of only that one passed without the fix.

**Test:** `test_a_version_made_beside_only_a_small_member_is_not_lost_once_all_are_up` in `tests/memory/test_room_for_failures.py`, and `TheOnlyHolderOfAVersionIsExposedOnceAnotherCanHoldRows` in `src/cluster/leader/removal_test.cc`.
