# one_broker_down_stops_all_partitions

**Fixed. Found by** a tester of the fix for [routers in different partitions](../routers-in-different-partitions.md). 0.8.0 does not have it.

If a broker failed between two fetches, no row of any partition was stored until it was back. A fetch that brings nothing does not fail, and the lookout took it for an answer. So the partition never became unreadable, and every reader waited for it.

**The fix:** only a message, an end that is reached or damage is an answer. After 10 s with none while a reader is busy, the others go on, and the routers that have had copies get unsure rows.

**Test:** `test_a_sound_partition_goes_on` in `tests/kafka/test_kafka_silence.py`.
