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

**A race, found by a failure in CI.** Dealt in turn, one key also lands in the up to three partitions that a hash leads to. Those were trusted until another partition's thread had read a message, so one tunnel counted in two of them. A consumer that has only such partitions never learnt better. The test now holds the other five partitions back for two seconds, and failed each time.

| Option | Why, or why not |
|---|---|
| Wait until each of the consumer's partitions has been read | Another consumer may have those that show it |
| Require one hash for all messages | One partition is still trusted, and it counts each eighth record of a tunnel. And two collectors may share a topic |
| A flag in the cursors | It comes after the rows that it should have stopped |
| **Sample all partitions between a fetch and its reading** | Chosen. It reads 64 messages from each end of what the cursors lack, and also notices one key in two partitions. A partition with fewer is asked again after each fetch, until the reader has had 20,000 messages, which is more than a producer's turn |

While it samples, a partition waits for the brokers of the others.

A key other than the exporter, such as the source, passed all of this. It now shows when [one router's records of a connection lie in two partitions](../routers-in-different-partitions.md).

**Limits:** Such a key still passes if the rows name no router. If a producer stops hashing while a consumer runs, a partition that a hash leads to by chance passes until that consumer has read a message of another. After partitions are added, old messages lie in the wrong place, and the topic is doubted until a restart no longer reads those.

**Cost:** A producer that picks its partition by number and sets no key looks the same, and gets unsure rows too. The tests' own producer is one, and sets keys only for the traffic that goes between like ports.

## Which records need a key

A model that had not written the fix sent 120 connections of each kind through one partition, and then in turn through four.

| Records | Through four, at first | Now |
|---|---|---|
| Zeek, Suricata, plain JSON with no duration or with a SYN, goflow2's requests | Exact | Exact |
| Plain JSON between like ports | All unsure | Exact, unless the partition has had a row from a service's port |
| Plain JSON with a row for each reply | The 120 replies counted as connections | They are unsure |
| goflow2 between like ports, with SYN and ACK | All unsure | The same |
| Plain JSON that lasts 30 s and has no flags | All unsure | The same, and exact with `--all-records` |

The last two cannot be decided within a partition. `A:3000 > B:8080` with SYN and ACK is a call, or the reply to one from B that another partition has. A row of 30 s with no flags is a whole connection, or the second half of one.

**A limit:** a plain feed that has rows for replies, and none but between like ports, counts both directions if they go to different partitions. Each partition then looks just like one of a feed of whole connections, which must count.

**Test:** `tests/kafka/test_kafka_keys.py`.
