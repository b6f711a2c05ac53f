# file_ending_like_short_log_loses_rows

**Found by:** a model testing `ingest` on logs.

**How it showed:** A new log that ended with the three rows of a sent log lost them, with exit 0.

**Cause:** A short log of several rows at a file's end was taken for a join, with no other evidence.

**Fix:** Below new rows they are doubted, as they are anywhere else.

**Cost:** A true join of that kind fails, though it stores the right rows. Three tests that expected exit 0 for those bytes now expect the failure.

**Test:** `test_a_new_log_ends_with_all_of_a_short_one` in `tests/ingest/test_ingest_short_logs.py`.
