# stray_january_line_moves_rest_of_log_a_year

**Found by:** a model comparing recent fixes of `ingest` with 0.6.0, which did not have this bug.

**How it showed:** With `--year`, one line of January 1 in a log of September put all later flows a year ahead.

**Cause:** The year turned whenever the month fell by over six, and turned back only at New Year's midnight.

**Fix:** From February to November, December 31 and January 1 are taken for an unset clock, and turn nothing. A log that returns to the month that it last left gets that month's year again.

**Cost:** A log that is silent from November or earlier until January 1 has that one day in the old year.

**Test:** `test_a_stray_date_does_not_move_the_dates_after_it` in `tests/exporters/test_syslog.py`.
