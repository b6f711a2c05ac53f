# up_dies_under_nohup

**Found by:** a model testing the operator's tools

**How it showed:** `nohup tidecp up` stopped its cluster at a hang-up.

**Cause:** It blocked SIGHUP to wait for it, and a blocked signal arrives even if it is ignored.

**Fix:** It waits for SIGHUP only if that is not ignored.

**Test:** `tests/operations/test_up.py`, `test_a_hang_up_that_is_ignored_stops_nothing`.
