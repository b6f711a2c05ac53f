# what_follows_a_copy

**Found by:** a model testing the fixes to `ingest`.

**Decision:** A log that repeats its own start with no header stops there. It exits with 1, names the line, and says that the rest is not sent.

**Going on behind the copy was built, and undone.** A receipt cannot show where a copy ends, so each chain remembered its first million entries, and
what followed the copy got a chain apart. That lost rows or counted them twice:

| Bug | How it showed | Cause |
|---|---|---|
| log_behind_large_copy_loses_its_start | 261,145 of a new log's 400,000 rows were called "sent before". | Entries of a large batch are dropped before they are verified, and were taken for the copy's. |
| copy_with_late_flows_counts_twice | With 16 rows put into the copy, 900 of 1,000 counted twice. | It looked 16 entries ahead for the copy to resume. |
| second_copy_of_first_log_counts_twice | A second replay of a stream counted again. | The chain apart forgot the first log's opening. |
| None named | A log's 50 rows were joined to its 70. Runs at 51, 52 and 80 rows then stored 100. | Rows 51 to 70 had a chain apart. |

Stopping removes all four causes. The first log's opening is now also kept when another chain begins, so a join A B A is found where only B was sent before.

**Tests:** `test_a_join_stops_at_a_copy` and `test_a_copy_of_a_new_log_is_found_behind_one_that_was_sent` in `tests/ingest/test_ingest_readings.py`.

**Cost:** New rows behind a copy wait until their log is sent by itself. A forwarder that begins at the top of its log again must start a new `ingest` too.
