# rerun_after_upgrade_counts_twice

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** A log that 0.4.0 had sent was sent whole again if this release refuses or skips its first row.

**Cause:** A producer is named after its first entry, and `other_names` had none of 0.4.0's readings of such a row.

**Fix:** It also reads the first lines with the guesses that 0.4.0 made, and sees a skipped line.

**Test:** `test_a_log_was_sent_with_a_first_row_that_is_now_broken` in `tests/ingest/test_ingest_neighbours.py`.

**What is left:** Such a log fails with that cause, and its new rows need a file of their own.
