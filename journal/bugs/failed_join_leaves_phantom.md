# failed_join_leaves_phantom

**Found by:** a model testing the operator's tools

**How it showed:** A join on a busy port added a member that did not exist.

**Cause:** The node asked before it bound its ports.

**Fix:** It tries both ports first.

**Test:** `tests/operations/test_joining.py`, `test_false_starts_leave_nothing_behind`.
