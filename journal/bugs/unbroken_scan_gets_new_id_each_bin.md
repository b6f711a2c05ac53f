# unbroken_scan_gets_new_id_each_bin

**Found by:** a model trying to break the fixes to findings, retention and clients

**How it showed:** With one bin retained, a scan that never paused was reported as new in every bin.

**Cause:** `start_of` took the distance between the starts of two bins for the silence between them, which is one bin
shorter. The checker had the same mistake, and never required a new id.

**Fix:** The distance must exceed the window. From one version to the next, the checker requires a new id exactly when the
activity is new. It cannot across versions that it has not read, whose activity may have bridged the gap.

**Test:** `Book.KeepsTheIdOfUnbrokenActivityInAWindowOfOneBin`, and
`test_a_finding_gets_a_new_id_exactly_if_its_activity_is_new` in `tests/checks/test_checker.py`.
`Book.TakesActivityAWholeWindowLaterForNewBeforeTheOldHasExpired` asserted the wrong boundary, and moved by one bin.

**Cost:** None.
