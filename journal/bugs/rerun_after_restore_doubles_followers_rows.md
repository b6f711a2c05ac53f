# rerun_after_restore_doubles_followers_rows

**Found by:** a model testing the clients and connectors.

**How it showed:** A restore lost three batches of a paused follower. A rerun sent the lost rows and 100 new ones, in three batches. The follower sent those 100 again, and both exited 0.

**Cause:** The check for a restore compared only the highest seq, which the rerun had brought back with other content.

**Fix:** A follower of a file matches it against the receipts again once [the cluster's ids have changed](restore_in_catch_up_loses_parts.md).

**Test:** `test_a_rerun_that_takes_the_lost_seqs_doubles_no_rows` in `tests/ingest/test_ingest_restores.py`.
