# trimmed_busy_log_counts_twice

**Found by:** a model testing the clients.

**How it showed:** A followed log of 1,000 rows a second was replaced by its second half, which counted again with exit 0.

**Cause:** Landmarks of one second do not count between a log's rotated files, and the replaced file passed for one.

**Fix:** A file that had the same path is not rotated.

**Test:** `AFollowedLogOfOneSecondIsReplacedByItsTail` in `src/tools/ingest/pieces_test.cc`.
