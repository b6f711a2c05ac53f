# skip_gaps_drops_unread_messages

**Found by:** a model testing the connectors.

**How it showed:** On a new topic with earlier timestamps, `--skip-gaps` passed over 1,000 unread flows in silence.

**Cause:** A message counted as read if it was not later than the last one read.

**Fix:** The cursor keeps landmarks, and a topic that has none of them is read from its start. See [the design](../kafka-gaps.md).

**Cost:** Cursors grow from about 60 characters to up to 1,024.

**Test:** `test_a_partition_is_read_on_from_where_it_forks` in `tests/kafka/test_kafka_gaps.py`.
