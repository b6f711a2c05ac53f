# unread_log_copied_to_other_name_is_lost

**Found by:** a model testing the clients and connectors

**How it showed:** A log that was followed by its name had only its header at one look. Rows, a copy to `flows.csv.bak` and the truncation came before the next, and those rows were lost in silence. 0.4.0 has it.

**Cause:** No truncation can be seen there, and only the usual names count as rotated.

**Tried:** When a log with no rows changed, any file that had just been written under a longer form of its name counted as rotated from it. A model that tested this had `flows-eth10` sent with `flows-eth1`, and
`flows.csv.anonymized` with `flows.csv`, in plain use. False rows are worse than this loss, so it was undone.

**Also tried:** `.bak` as a usual name, as `.old` is. Another tester then had a user's plain backup sent and refused, and a backup of a rotated file part that file from its log. That was undone too.

**Open in 0.5.0.** Such a copy has the log's header and other rows, as those two files have. A follower of the folder sends it.

**How it ended.** Refused. When a followed log that had no rows changes, the watcher looks for a new file whose name is the log's with any ending, and which has rows that the log lacks. It names that file in an error. It does not send it, since it may have been made from rows that the log still has. A copy under an unrelated name has [two readings](../cursor.md#bytes-with-two-readings).

**Tests:** `test_a_log_with_no_rows_is_copied_under_an_unusual_name` in `tests/ingest/test_ingest_watching.py`.
