# up_on_busy_port_spoils_new_dir

**Found by:** a model testing the operator's tools

**How it showed:** `up` on the ports of another cluster recorded its new folder as founded, and that could then never
be.

**Cause:** It took the other cluster's 409 for an earlier run of its own.

**Fix:** It binds every port once, before it starts a node or writes a file.

**Test:** `tests/operations/test_up.py`, `test_a_port_that_is_taken_is_named_and_spoils_nothing`.
