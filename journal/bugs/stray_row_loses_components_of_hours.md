# stray_row_loses_components_of_hours

**Found by:** two models, testing the fit and the files

**How it showed:** After one row with a later date, the hours of a backlog entered the history without components.

**Cause:** A filing waited for the load's refresh only if the model's newest bin was among those to be filed. The stray's bin was later.

**Fix:** It waits unless the model has each of those bins, and the one after them.

**Cost:** None known.

**Test:** `test_a_stray_row_costs_no_hour_of_a_backlog_its_components` in `tests/storage/test_history.py`.
