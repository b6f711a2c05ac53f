# java_round_time_refuses_resend

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A batch with Java's exact `1.7673E9` got 200 in one order of its rows and 400 in another. `ingest` left such rows out after a quiet hour.

**Cause:** A time of under six digits needed a row above it within an hour.

**Fix:** The rule is gone. A time with an unsigned exponent is exact, as in 0.4.0. Spreadsheets, awk and printf sign theirs, and `1.77E+09` is still refused.

**Test:** `ReadsATimeAlikeWhateverRowsAreAroundIt` in `src/flows/batch_test.cc`, and "a round time, first and after a quiet day" in `tests/exporters/test_exporters.py`.

**Cost:** A time that was rounded to `1.77E9` [passes](rows_that_read_two_ways.md).
