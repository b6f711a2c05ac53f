# follower_across_restore_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** After a restore under a follower, the rerun counted rows twice.

**Cause:** The follower went on with its next seq, and the matcher ignored receipts after a gap.

**Fix:** After a pause or a failed attempt, the sender asks whether the batch before is still there, and matches the log
again if not. A gap that is there already stops the log, with the cause.

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_backup_is_restored_under_a_follower`.

**Cost:** One small request for each look that brings rows.
