# matrix_market_size_line_is_a_cell

**How it showed:** With a blank or a quote before `%%MatrixMarket`, the line of sizes was sent as a cell, with exit code 0.

**Cause:** The banner was known only in the first column, and in one spelling.

**Fix:** It is known wherever it is the line's first comment, in any case and with one `%`. The sizes [stay a record](../exporters-fields.md#logs-that-070-has-partly-sent) of such a file.

**Test:** `test_the_sizes_under_a_banner_are_no_cell` in `tests/exporters/test_exporter_fields.py`.
