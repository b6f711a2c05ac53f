# late_partition_counts_twice

**Fixed. Found by** a tester of the fix for [routers in different partitions](../routers-in-different-partitions.md).

One partition's fetches brought nothing for 4 s, and 100 calls counted 200. The lookout had once been at that partition's end, and took that for the present. So the later copy counted, and then the earlier one.

**The fix:** while a reader is busy, the lookout asks the broker where the partition ends. Once it has read that far, the partition is known up to the time of the question. That costs up to ten questions a second for each partition, and rows wait for the answer.

**Test:** `test_a_slow_broker_makes_no_flow_count_twice` in `tests/kafka/test_kafka_silence.py`.
