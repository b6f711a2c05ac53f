# quoted_line_break_is_refused

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** Valid CSV whose first field ended with a line break got 400.

**Cause:** The rest of such a row has as many separators as a whole one.

**Fix:** A line that begins with the closing quote and a separator goes on with a line that is too short for a row. Both readers use `Csv::ends_in_row`.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`.
