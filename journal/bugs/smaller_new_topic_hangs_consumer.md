# smaller_new_topic_hangs_consumer

**Found by:** a model testing the connectors.

**How it showed:** After its topic was made anew with fewer partitions, the consumer read nothing, said nothing and never ended.

**Cause:** librdkafka 2.0's `rd_kafka_destroy` never returns once a partition that it read is gone, and the error was printed only after it. Besides, nobody looked at the cursor of a partition that was gone.

**Fix:** A client gets 2 s to close. The reader of partition 0 watches the number of partitions, and reports each lost one that was read.

**Cost:** One request for metadata every 3 s.

**Test:** `test_a_partition_that_is_gone_is_a_gap` in `tests/kafka/test_kafka_gaps.py`.
