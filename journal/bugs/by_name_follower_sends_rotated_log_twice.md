# by_name_follower_sends_rotated_log_twice

**Found by:** a model testing followers and pipes.

**How it showed:** With `--by-name`, a follower sent a log again when logrotate renamed and packed it.

**Cause:** The follower still held the deleted file under the live name, so the archive passed for a copy at another path.

**Fix:** A file holds its path only while that path leads to it. The deleted file may have unread rows, so it shares its archive's cursor.

**Cost:** None.

**Test:** `test_a_log_that_goes_by_name_is_packed_and_deleted_under_a_follower` in `tests/ingest/test_ingest_rotation.py`.
