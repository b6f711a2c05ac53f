# numbered_logs_lose_first_row

**Found by:** a model testing the clients and connectors.

**How it showed:** `fw-192.168.1.1.csv` and `fw-192.168.1.2.csv` were rotated into a subfolder under a follower. A new log's first row was skipped, with exit 0.

**Cause:** The names are also those of one log's rotations. `Seams` remembered the cut end of the file that had gone, although its writer had finished the line in the subfolder, and took the new row for the rest.

**Fix:** A remembered end is forgotten when its file is seen elsewhere and has changed. [The join was unsound too](torn_time_backdates_next_logs_row.md).

**Test:** `test_a_line_is_finished_after_its_file_was_moved_to_another_folder` in `tests/ingest/test_ingest_following.py`.
