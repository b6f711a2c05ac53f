# logs_of_one_hour_still_refuse_each_other

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** A sound log with times cut to the hour was refused as an edited copy, for sharing three busy flows with another.

**Cause:** The other's third batch was taken for the proof, although it had one entry.

**Fix:** Receipts are added up until they stand for at least 8 entries.

**Test:** `test_a_log_of_one_hour_has_the_first_flows_of_one_that_waited` in `tests/ingest/test_ingest_chance.py`.
