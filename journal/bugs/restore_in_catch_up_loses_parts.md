# restore_in_catch_up_loses_parts

**Found by:** a model testing the clients and connectors.

**How it showed:** The cluster was restored while a follower worked through a log of many parts. The lost parts were not sent when the log grew, and it exited 0: 11 of 36 followers with `--jobs 1`.

**Cause:** The [check for a restore](follower_skips_lost_parts_after_restore.md) asked about the last 16 chains only. Those that were sent after the restore pushed out the lost ones.

**Fix:** A restored cluster must resume, and takes a new id then. Before the first batch after a pause, `Upload` also compares the cluster's ids with those from before it read any receipt.
If they differ, it matches the file against the receipts again.

**Cost:** One request for `/v1/cluster` whenever a followed file grows. After a resume that lost nothing, each followed file is read once more when it grows. Release 0.4.0 shows no ids, so only the 16 chains tell there.

**Test:** `test_a_lost_part_is_sent_although_the_cluster_has_many_later_ones` in `tests/ingest/test_ingest_restores.py`.
