# join_of_logs_that_begin_alike_counts_twice

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** Two logs with an equal first flow were sent, and then joined with no header. The second counted twice, with exit 0.

**Cause:** A log's own first flow never began a trial, so its rivals were not tried.

**Fix:** It begins a trial of each rival that has at least 8 entries.

**Cost:** One more look-up for a log that repeats its first flow. A shorter rival still counts twice: logs repeat their busy flows, so to trust it would lose rows.

**How it ended.** Right. A whole short log that follows the place where a sent one ended is a join ([the cursor](../cursor.md)).

**Tests:** `test_a_short_log_is_joined_to_one_that_begins_alike` in `tests/ingest/test_ingest_chance.py`.
