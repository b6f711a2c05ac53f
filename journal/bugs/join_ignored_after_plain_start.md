# join_ignored_after_plain_start

**Found by:** a model testing the operator's tools

**How it showed:** `--join` did nothing in a folder that had once been started without it.

**Cause:** That start stored id 0, and a node with an id never asked.

**Fix:** A node whose control log is empty asks for its id at every start.

**Test:** `tests/operations/test_joining.py`, `test_false_starts_leave_nothing_behind`.
