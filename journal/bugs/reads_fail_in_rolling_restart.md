# reads_fail_in_rolling_restart

**Found by:** a model testing recorded histories under faults (K29).

**How it showed:** Reads of cells got 503 while tiles moved.

**Cause:** The asker used its own placement once, and gave up when an owner had a later one.

**Fix:** It confirms, and asks the new owners, also if tiles move while it waits.

**Test:** `tests/api/test_versions.py`, `test_a_rolling_restart_fails_no_read`.

**Cost:** None.
