# round_robin_topic_counts_twice

**Found by:** a model reading goflow2's defaults.

**How it showed:** goflow2 deals one exporter's messages out to all partitions. Over eight, 50 sampled connections were 100 entries, and one long one was 8.

**Cause:** Each partition has a reader of its own, which took itself for the whole feed.

**Fix:** In such a topic, a reader counts only what shows a connection's beginning. Other records that match nothing in their partition are unsure.

| How to know such a topic | Why, or why not |
|---|---|
| One reader for all partitions, so that it need not be known | Consumers on several machines share the partitions, and each has a cursor of its own |
| Every topic of several partitions | A topic that is keyed by exporter would lose its exact counts |
| An exporter is seen in two partitions | A consumer that has only one never sees that |
| A message has no key | It misses a producer that sets keys and does not hash them |
| **It has no key, or none of CRC32, Murmur2 and FNV-1a leads from its key to its partition** | Chosen. One message decides for all of a consumer's partitions |

**Limits:** A key other than the exporter, such as the source, passes. So does a partition that a hash leads to by chance, until its consumer has read a message of another. After partitions are added, old messages lie in the wrong place, and the topic is doubted until a restart no longer reads those.

**Cost:** A producer that picks its partition by number and sets no key looks the same, and gets unsure rows too. The tests' own producer was one, and four of them failed until it set keys.

**Test:** `tests/test_kafka_keys.py`.
