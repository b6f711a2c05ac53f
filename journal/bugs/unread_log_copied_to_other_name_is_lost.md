# unread_log_copied_to_other_name_is_lost

**Found by:** a model testing the clients and connectors

**How it showed:** A log that was followed by its name had only its header at one look. Rows, a copy to `flows.csv.bak` and the truncation came before the next, and those rows were lost in silence. 0.4.0 has it.

**Cause:** No truncation can be seen there, and only the usual names count as rotated.

**Tried:** When a log with no rows changed, any file that had just been written under a longer form of its name counted as rotated from it. A model that tested this had `flows-eth10` sent with `flows-eth1`, and
`flows.csv.anonymized` with `flows.csv`, in plain use. False rows are worse than this loss, so it was undone.

**Also tried:** `.bak` as a usual name, as `.old` is. Another tester then had a user's plain backup sent and refused, and a backup of a rotated file part that file from its log. That was undone too.

**Still open.** Such a copy has the log's header and other rows, as those two files have. A follower of the folder sends it.

**Test:** `test_a_log_with_no_rows_is_copied_under_an_unusual_name` in `tests/test_ingest_watching.py`, which is expected to fail. `test_a_file_with_a_longer_name_is_not_sent_with_a_new_log` and `test_a_backup_beside_a_followed_log_is_not_sent` guard against the two failed fixes.
