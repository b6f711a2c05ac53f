# cells_get_503_with_no_fault

**Found by:** a model testing recorded histories under faults.

**How it showed:** About one read of cells in 400 got 503 under a fast feed.

**Cause:** A worker drops its share of a version when the root moves on, which can be before its own ledger has the next.

**Fix:** The owner waits until its ledger has a version whose share it holds.

**Test:** `tests/api/test_versions.py`, `test_a_rolling_restart_fails_no_read`. It is a race, so that test shows it only now and then.

**Cost:** None.
