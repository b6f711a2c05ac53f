# join_that_ends_with_short_live_log_counts_twice

**Open in 0.5.0.**

**Found by:** a model testing `ingest`. The case was rebuilt from its name.

**How it shows:** A join with no headers ends with a live log of under 8 flows of one second. Those flows count twice, with exit 0.

**Cause:** The same bytes come from a log that has those flows by chance, whose rows must be sent.

| The join | It is also |
|---|---|
| Is named as a rotation of the live log | A log that was [rotated between equal flows](quiet_new_log_swallows_equal_flow.md). |
| Is read after the live log has grown, even if it was sent before | A log that ends with the flows that another begins with. |
| Is read while the live log's rows [all wait](follower_sends_join_before_its_waiting_part.md) | The same. |

**What failed:** To refuse such an end where the rows above it seem to be another file's. Of 300 random folders with a join, 44 of the 62 that had a row
stored twice then failed with the right rows instead. But three ordinary rotations between equal flows lacked a row, and failed again at a rerun: a log beside its gzipped
copy, one beside an old snapshot, and one with a repeated header. A join whose upper part was not given still counted twice. To leave the flows out with
exit 0 would lose those three rows in silence.

**To avoid it:** Join logs with their headers, or leave the live one out.

**How it ended.** Right, or refused for a log of one row. Whichever file is read first sends the short log's rows, under that log's cursor ([the cursor](../cursor.md)).

**Tests:** the last three in `tests/ingest/test_ingest_joins.py`.
