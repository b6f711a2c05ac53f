# resend_after_restore_doubles_pipes_rows

**Found by:** a model testing the clients.

**How it showed:** The backup was older than a followed pipe's first row, and the follower went on after the restore. `cat *.json | tidecp ingest` then counted twice all that it had sent since: 2,000 of 6,000 rows, with exit 0.

**Cause:** Since c478e86 the pipe went on with its next seq, so its chain had no seq 0. `Matcher` took a chain with no receipt before its gap for one that was never sent, in a join and in its other look-ups.

**Fix:** A pipe [no longer leaves that gap](restore_under_pipe_blocks_rerun_for_good.md). Since a follower of 0.4.0 could, `Matcher::fetch`, which all those look-ups use, stops at such a chain.

**Cost:** A log that has that chain's first flow by chance is refused there too.

**Tests:** `test_a_join_completes_a_pipe_that_began_after_the_backup` and `test_a_joined_log_that_lacks_its_first_batch_is_not_sent_again` in `tests/ingest/test_ingest_restores.py`.
