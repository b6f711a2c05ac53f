# what_follows_a_copy

**Found by:** a model testing the fixes to `ingest`.

| How it showed | Cause | Fix |
|---|---|---|
| In a join A B A C of new logs, or A, part of A and C, the log C was never sent. | The copy ended inside a batch, and a receipt cannot show where. | A chain remembers 8 bytes of each of its first million entries. The copy ends at the first that differs, unless one of the next 16 is the original's, as in an edited copy. |
| A log's 50 rows were joined to its 70. Runs at 51, 52 and 80 rows then stored 100. | Rows 51 to 70 had a chain apart. A log that ended at row 51 took that for chance, and went on in the first chain from then on. | A log that was sent, and has grown only by the start of a chain whose log is not at hand, fails until more rows tell. |

**Tests:** `test_the_log_behind_a_copy_is_sent`, `test_the_rest_of_an_edited_copy_is_not_sent` and `test_earlier_states_of_a_log_that_was_joined_to_its_old_copy` in `tests/test_ingest_readings.py`.

**Cost:** Up to 8 MB for each open log, and twice that in a copy.

**Weighed and left:** What follows a copy could go on in the first chain. But if it is another log, that log would count again when it is sent by itself.
