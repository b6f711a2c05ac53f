# unread_log_copied_to_other_name_is_lost

**Found by:** a model testing the clients and connectors

**How it showed:** A followed log had only its header at one look. Rows, a copy to `flows.csv.bak` and the truncation came before the next, and those rows were lost in silence. 0.4.0 has it.

**Cause:** No truncation can be seen there, and only the usual names count as rotated.

**Fix:** When a log with no rows changes, a file that was written since the last look under a longer form of its name counts as rotated from it. To take every such name at any time would send a user's `flows.csv.sorted` too.

**Test:** `test_a_log_with_no_rows_is_copied_under_an_unusual_name` in `tests/test_ingest_watching.py`.
