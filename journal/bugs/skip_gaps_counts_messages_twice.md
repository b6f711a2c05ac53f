# skip_gaps_counts_messages_twice

**Found by:** a model testing the connectors.

**How it showed:** After a broker lost 2 of 2,000 messages, `--skip-gaps` counted 1,998 again. One producer's clock was 30 s ahead.

**Cause:** The first message that was later than the last one read ended the skipping. But timestamps are the producers' own, and need not rise.

**Fix:** The landmarks show where the partition forks. See [the design](../kafka-gaps.md).

**Cost:** As for [skip_gaps_drops_unread_messages](skip_gaps_drops_unread_messages.md).

**Test:** `test_a_partition_is_read_on_from_where_it_forks` in `tests/kafka/test_kafka_gaps.py`. Also `src/tools/kafka/landmarks_test.cc`.
