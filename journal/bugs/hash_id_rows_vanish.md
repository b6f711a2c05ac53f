# hash_id_rows_vanish

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** Rows with `#100200300` in an unused first column vanished, uncounted, with exit 0 under `--strict`. So did `#N/A` if the first row had `N/A`.

**Cause:** Such a row was a comment if a time, which any number from 1e8 up was, or the first row's value followed the `#`.

**Fix:** A line that is a row with its `#` is never a comment, and no other row has a say. It is sent, or reported as broken if a blank, an address or an ISO 8601 time follows the `#`.

**Test:** "values that begin with # in a field which is not used" and `test_a_row_that_may_be_commented_out_is_counted_and_named` in `tests/exporters/test_exporters.py`.

**Cost:** Those three kinds make `--strict` fail, and a row that is commented out at another unused value [is sent](rows_that_read_two_ways.md).
