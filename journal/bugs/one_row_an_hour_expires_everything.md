# one_row_an_hour_expires_everything

**Found by:** two models, testing the core and the files

**How it showed:** A log with one row in each of 72 hours expired a day of 20,000 cells an hour.

**Cause:** Bins in a row added up, and each of them also lowered the mean that their sum was compared with.

**Fix:** Bins of under 10 cells are left out of the mean, and expire only as many cells as they have. See [weighing-expiry.md](../weighing-expiry.md).

**Cost:** After a feed falls to a few cells a bin, its busy bins stay far longer.

**Test:** `Retention.AFewCellsInEveryHourExpireNothing` and its neighbours in `src/engine/window/traffic_test.cc`, and `test_a_row_in_every_hour_expires_nothing` in `tests/storage/test_history.py`.
