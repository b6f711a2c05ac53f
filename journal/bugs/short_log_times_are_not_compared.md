# short_log_times_are_not_compared

**Found by:** a model testing recent fixes. Two are holes in [an earlier fix](next_second_passes_for_short_log.md), and the third came with it.

**How it showed:**

- A follower had finished a short log of two seconds. A new file had its cells at other seconds, and those 2 rows were left out with exit 0.
- A short log had been sent in two runs. A new file had its cells at other seconds, and those 5 rows were left out with exit 0.
- A follower had finished a short log of two seconds, and one of one second with the same first line and cells. Each later join sent the first one's rows again.

**Cause:** Of the files that it had finished, a follower compared only the short ones of one second. And times were compared only at a log's last receipt, though any receipt of several entries makes a match count.

**Fix:** Times are compared with every short file at hand. Where a match would count before the last receipt of a log of under 8 entries, they are compared as far as that log goes.

**Measured** on a real node, with 600 random folders and plain runs. Logs of 5 to 7 rows were sent in two runs. A folder counts in the first line that applies.

| Folders | Before | After |
|---|---|---|
| Rows missing, and exit 0 | 89 | 75 |
| A row stored twice | 56 | 56 |
| Rows missing, and exit 1 | 119 | 119 |
| Every row stored once, but exit 1 | 56 | 58 |
| Every row stored once | 280 | 292 |

None that passed now fails. Four seemed worse, and were each sent 16 times more by both builds. One has either outcome with both, and one lacks 5 rows fewer and has the same row twice.
The other two lacked 6 and 4 rows and now lack none, but have 1 and 2 more rows twice. They are the last case below.

**Still open,** each with a test that is expected to fail:

- A follower reads a file while only the agreeing rows are written, and the short log was sent in several runs. Reading ahead failed here, since the row with another time does not exist yet.
  Waiting for it was not tried: a join with an older copy of the short log ends at the same place.
- The short log's file is gone, and one with its first line and cells at other times is given. Joins then send the short log's rows again. Comparing all files at hand does not help, since receipts do not show which of the two was sent.
- A log is first sent without the short file, and then with it. The second run sends the rows that were left out, but also those behind them, which [went on the short log's chain](short_log_passes_for_a_sent_one.md).
  This fix extends that to chains of under 8 entries with a receipt of several before the last, where the rows stayed lost before.

**Tests:** in `tests/ingest/test_ingest_short_logs.py`, the two `test_a_follower_has_finished_*` and `test_a_log_has_the_cells_of_a_short_one_that_was_sent_in_several_runs`. Expected to fail are
`test_a_log_grows_into_the_cells_of_a_short_one_that_was_sent_in_two_runs`, `test_a_joined_part_is_not_at_hand_but_a_log_with_its_cells_at_other_times_is` and `test_a_log_with_the_cells_of_a_short_one_is_sent_alone_and_then_with_it`.
