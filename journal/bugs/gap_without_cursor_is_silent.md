# gap_without_cursor_is_silent

**Found by:** a model testing the connectors.

**How it showed:** A partition that was empty at the last run got 1,000 flows, which retention deleted. The next run said nothing.

**Cause:** Only a flow made a cursor, and a partition with none was read from wherever it began.

**Fix:** A partition gets a cursor when it is first taken. Each cursor also notes how many partitions the topic first had, so one that was added later must be whole from offset 0.

**Cost:** One empty batch a partition. On a topic that 0.6.0 has read, a partition with no cursor that begins above 0 is reported once, although its deleted messages may have held no flow.

**Test:** `test_a_partition_that_never_gave_a_message_has_gaps_too` in `tests/kafka/test_kafka_gaps.py`.

**Not built:** to report any partition that begins above 0 while another has a cursor. At a first start, the quicker partition's cursor would make a gap of the other's ordinary retention.
