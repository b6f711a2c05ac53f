# compaction_of_unread_messages_is_silent

**Found by:** a model testing the connectors.

**How it showed:** Compaction deleted 999 unread messages but kept the last one read, and the consumer went on in silence.

**Cause:** Any jump in offsets passed, since transactions make them too.

**Fix:** Each offset must be a message, a marker or part of an aborted transaction. See [the design](../kafka-gaps.md).

**Cost:** A second client and one more fetch for each aborted transaction.

**Test:** `test_compaction_is_a_gap_and_transactions_are_none` in `tests/kafka/test_kafka_gaps.py`.

**Guessed wrongly:** that markers are all that librdkafka drops from a queue. Each start puts one note there, which hid a hole of one offset until the test showed it.
