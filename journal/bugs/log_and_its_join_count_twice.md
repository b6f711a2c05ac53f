# log_and_its_join_count_twice

**Found by:** a model testing the fixes of short logs

**How it showed:** One run was given `a.csv`, a new `b.csv` whose second row equals the first line of `a.csv`, and a join with no headers that holds `b.csv`. All 1,002 rows of `b.csv` counted twice, with exit 0. 0.4.0 does the same. Where `b.csv` goes on with a short log's cells, dfe1225 turned 5 lost rows and 1 doubled into 1,006 doubled.

**Cause, from the code:** `b.csv` sends one entry and waits for `a.csv`. `Matcher::place` passes over an unfinished chain of one batch, so the join sends those rows too.

**Open in 0.5.0.** No fix was tried. dfe1225 stays: of 580 random folders with look-alikes, 181 were wrong before it and 97 after, and 7 were worse in some way.

**How it ended.** Right. The openings of all given files are known before any is sent ([the cursor](../cursor.md)).

**Tests:** `test_a_new_log_is_sent_once_beside_its_join_although_its_second_row_begins_another` in `tests/ingest/test_ingest_identity.py`.
