# join_repeats_rows_sent_since_upgrade

**Found by:** a model testing upgrades.

**How it showed:** A log that 0.5.0 began and 0.6.0 finished was partly sent again in a join.

**Cause:** The join was cut at the old log's first flow, one row below the start of its cursor.

**Fix:** A known log that has had no flow yet, or is still inside its opening, goes on across that cut. That alone did not help: the search for a join also stopped at the cut, and now reads the opening across it.

**Cost:** None.

**Test:** `test_a_log_that_went_on_since_0_5_0_and_begins_with_no_flow_is_found_in_a_join` in `tests/ingest/test_ingest_upgrade.py`.
