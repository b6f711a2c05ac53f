# null_count_log_counts_twice_after_upgrade

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A JSON log that 0.4.0 had sent was sent again whole, with exit 0, if its second row had `"count": null`. With nulls elsewhere it was refused for good.

**Cause:** A fix read null as 1, where 0.4.0 left the row out. The log's second entry then differed from its receipt, and so it passed for another log.

**Fix:** That fix is undone: null is an unset count, and the row is left out and counted in the summary. Teaching the matcher the old reading would only have
turned the double count into a refusal. Rows that begin with `#`, which 0.4.0 also left out, had the same fault. Those must be sent, so such a log is now refused.

**Test:** The two tests of release 0.4.0 in `tests/ingest/test_ingest_readings.py`.

**Cost:** A writer that means null as an empty count [loses those rows](rows_that_read_two_ways.md).
