# background_up_hangs_on_early_stop

**Found by:** a model testing the operator's tools

**How it showed:** `tidecp up &` in a script hung if it was stopped just after its start.

**Cause:** Nodes inherited an ignored SIGINT, and missed the one that was to stop them.

**Fix:** Each child resets SIGINT before it unblocks it.

**Test:** `tests/operations/test_up.py`, `test_nodes_that_are_still_starting_are_stopped`.
