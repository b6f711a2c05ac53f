# good_first_row_dropped_for_second_rows_time

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** In a table with no header, a sound first row was left out as broken if the second had the time 4294967295.

**Cause:** Any first time that was far from the second was taken for the end of a split line.

**Fix:** A time from 2001 to 2106 is never doubted, nor one that is not the line's first field. Any other is doubted only beside a second time in that range.

**Test:** The tables with no header in `test_a_log_is_read_rightly`, in `tests/exporters/test_exporters.py`.

**What cannot be told:** A first row that begins with the time 0 is the same bytes as a cut one, and is reported as broken. Milliseconds that lost three digits may fall in the range, and pass.
