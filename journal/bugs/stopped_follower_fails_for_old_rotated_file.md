# stopped_follower_fails_for_old_rotated_file

**Found by:** a model testing the fix of [stopped_follower_exits_0_with_rows_held](stopped_follower_exits_0_with_rows_held.md), which caused it.

**How it showed:** A file had been sent whole. A follower that was stopped within a minute of its last write said that its last rows were left for the next run, and exited with 1.

**Cause:** A follower does not read a last line with no ending, or release a one-way flow that waits, until the file is a minute quiet. The rows above it in the same batch cannot be checked until then, and so counted as held.

**Fix:** At its stop, a follower reads on to the end of a file that holds rows, and sends nothing. The file fails only if the receipts do not then account for those rows.

**Not done:** To excuse all rows that are being compared with a receipt would hide an edited file, whose rows are not sent.

**Test:** `test_a_follower_is_stopped_before_it_has_read_the_end_of_a_sent_log` in `tests/ingest/test_ingest_chance.py`.
