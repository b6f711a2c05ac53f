# bad_checksum_blocks_partition

**Found by:** a model testing the clients.

**How it showed:** A batch with a bad CRC stopped its partition for good, even with `--skip-gaps`.

**Cause:** Every error of a fetch was waited out.

**Fix:** A batch that fails three fetches is a gap. Its last offset is found by probing, since librdkafka 2.0 takes the bytes behind a bad CRC for a header, and loses its place.

**Cost:** None on sound topics.

**Test:** `test_a_damaged_batch_is_a_gap_of_just_its_messages` in `tests/kafka/test_kafka_gaps.py`.

**What failed:** the first fix hung at two damaged batches in a row. The answer to librdkafka's fetch from a wild offset came after the next seek, and ended it. A seek that meets only that error is now made once more.
