# T6

**Found by:** a review of the tests that were changed after a failure.

**How it showed:** The checker took 503 for any read, and skipped `batches_behind` for unconfirmed ones.

**Cause:** It was made to fit K29.

**Fix:** Every number in `batches_behind` is checked. With `only_planned_stops` a 503 fails the record, unless that node is starting. No failure
excuses 410 for a pinned version, here or in the simulation.

**Test:** `tests/checks/test_checker.py`, `test_a_planned_stop_excuses_only_that_nodes_reads`.

**Cost:** None.

The checker takes 429 for a pin if it names a full disk, since a pin that cannot be kept must be refused.
