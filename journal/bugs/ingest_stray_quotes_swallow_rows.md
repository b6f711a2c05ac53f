# ingest_stray_quotes_swallow_rows

**Found by:** a model testing the clients

**How it showed:** A row after one with an unclosed quote was neither sent nor counted.

**Cause:** As for [csv_row_is_dropped_with_200](csv_row_is_dropped_with_200.md).

**Fix:** The same two rules. Both rows are reported as broken.

**Test:** `tests/exporters/test_exporters.py`, `test_stray_quotes_hide_no_row`.
