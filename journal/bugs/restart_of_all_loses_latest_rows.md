# restart_of_all_loses_latest_rows

**Found by:** a model testing recorded histories under faults.

**How it showed:** Processes that ended just after a version lost its rows.

**Cause:** The rows were only queued for the model log.

**Fix:** Staging waits for that write, without a sync. A worker with a backup waits 2 s at most, and not again until its disk has caught up. The test
showed a second cause: a node said 410 between catching up and reading its log. It now says 503.

**Test:** `tests/api/test_versions.py`, `test_the_latest_rows_are_written_before_they_are_published`.

**Cost:** A round waits for a write to the page cache, which runs beside the copy to the backup.
