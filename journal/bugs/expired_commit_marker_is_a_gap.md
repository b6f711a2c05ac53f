# expired_commit_marker_is_a_gap

**Found by:** a model testing the clients.

**How it showed:** A consumer that had every message exited with a gap when retention deleted a transaction's marker.

**Cause:** Only messages moved the first offset that was needed.

**Fix:** The partition's end moves it too, and the cursor stores it.

**Cost:** An empty batch when a marker comes by itself.

**Test:** `test_a_marker_that_has_expired_is_no_gap` in `tests/kafka/test_kafka_gaps.py`.
