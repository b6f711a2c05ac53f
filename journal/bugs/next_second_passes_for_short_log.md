# next_second_passes_for_short_log

**Found by:** a model testing recent fixes. Release 0.4.0 has it too.

**How it showed:** `flows.csv.1` had one flow twice in one second. `flows.csv` had another flow, then that one in that second and in the next. Those two rows were left out with exit 0,
or with exit 1 if more followed. No rerun sent them.

**Cause:** A receipt has a flow's time bin, but not its second. The [rules against chance matches](short_log_passes_for_a_sent_one.md) were skipped for rows of several seconds, as if those proved a join.
Their times were never compared with the short file's.

**Fix:** A match of under 8 entries is chance if files at hand begin with those cells, and none of them has those times. Their names do not matter, since a join keeps its parts' times.

**Measured** on a real node, with 1,200 random folders of 2 to 6 short logs of several seconds. Two in three have a join with no headers. In half, one log was given the cells of another with times of its own.

| Folders | Before | After |
|---|---|---|
| Every row stored once | 488 | 548 |
| The same, but exit 1 | 135 | 132 |
| Rows missing, and exit 1 | 264 | 250 |
| Rows missing, and exit 0 | 200 | 170 |
| A row stored twice | 113 | 100 |

None that passed now fails. Six came out worse in some way, and were each sent 24 times more by both builds:

- Two have either outcome with both builds.
- Two lack one row with exit 0, where they lacked 4 or 5 with exit 1. Each has a log of one row, which another begins with.
- Two with a join that is [named as a rotation](join_with_one_row_log_counts_twice.md) have 5 or 6 rows too many, where they had one. The lost rows had made up for the rest.

**Open in 0.5.0:** The rows are left out as before if the short file is not given, since only it has the times. A log that begins with the first line and the cells of a sent one still passes for that log, grown.
That was not tried: such a log needs a chain of its own, and a rerun that has only the receipts could not tell the two chains apart.

**How it ended.** Right. Logs are compared by their bytes, which have the seconds ([the cursor](../cursor.md)).

**Tests:** the last five in `tests/ingest/test_ingest_short_logs.py`.
