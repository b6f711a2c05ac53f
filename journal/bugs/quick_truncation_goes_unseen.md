# quick_truncation_goes_unseen

**Found by:** a model testing the connectors.

**How it showed:** A partition lost its last 5 messages and had 10 others by the next fetch. Five flows were lost with no word.

**Cause:** The last message was fetched again only after a second with no message. librdkafka 2.0 checks no leader epochs.

**Fix:** It is also fetched again whenever a message comes after the end was reached, or from another broker.

**Cost:** A consumer that has caught up fetches a message up to three times, and each burst waits for two more requests. One with a backlog pays nothing. Not timed.

**Test:** `test_an_end_that_is_written_over_at_once_is_a_gap` in `tests/kafka/test_kafka_gaps.py`.

**Not built:** an audit once a second. By then the cursor would hold messages from behind the fork, and `--skip-gaps` would miss those before them.
