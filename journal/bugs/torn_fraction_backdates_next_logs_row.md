# torn_fraction_backdates_next_logs_row

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** A log with no header ended inside a time's fraction. The next log's first flow was stored at that time, a day early.

**Cause:** The test for a torn time counted only the digits before the point, and the next log's time passed for more of the fraction.

**Fix:** Two halves are not joined if that gives a fraction of ten digits or more, the second half begins with a whole time, and the rows around have no such fraction.

**Test:** `test_the_stump_of_a_time_is_not_joined_to_the_next_logs_first_row` in `tests/ingest/test_ingest_chance.py`.
