# Kafka: accounting for every offset

## The problem

0.6.0 knew a partition by its last message alone. Ten bugs showed what it assumed: that timestamps rise, that a jump in offsets is harmless, that a change takes a second, and that every error passes.
Kafka's message format promises none of this. Markers of transactions take offsets, compaction leaves holes, and a timestamp is by default the producer's.

## Where a partition forks

| Option | Verdict |
|---|---|
| The first later timestamp, as in 0.6.0 | It doubled 1,998 of 2,000 messages in one scene, and dropped 1,000 in another. |
| Leader epochs and topic ids | librdkafka 2.0, which Debian has, shows neither. |
| A hash of every message | Exact, but a cursor has 1 KB, and a file would follow neither a partition nor a restore. |
| Landmarks | Chosen. |

A landmark is a message's offset and hash, with the earliest and latest time since the landmark before. The last 16 messages are all landmarks if the cursor has room, and the spacing then grows with the distance.
A running consumer keeps the last 2,000 or so. The fork lies behind the last landmark that matches, at the first message that differs from a landmark or lies outside its stretch's times.

So a message that was read never counts again. A new one can be passed over, if it directly follows a fork between two landmarks and has a time inside that stretch's. No summary of fixed size can rule that out, and the run names the offsets that it passed over by time alone.
A cursor of 0.6.0 has one landmark. There the fork is put behind the last message that is not later than it.

## Holes

| Option | Verdict |
|---|---|
| Refuse a topic whose `cleanup.policy` compacts | Not built. It needs a right that consumers often lack, and says nothing of an earlier policy. |
| Allow jumps of one offset | Not built. Two producers' markers may be adjacent, and an aborted transaction has any length. |
| Count what fills the jump | Chosen. |

librdkafka hides markers, but they lie in its queue. The fetcher moves what has come to a queue that nothing else adds to, and sees by its length how many were dropped before each message.
Only a jump that markers do not fill is fetched again, with aborted messages. What is still missing then is a gap.

All of this is tested against librdkafka's mock and `tests/support/broker.py`, and never against a real broker.

## Cost

`python3 bench/ingest_kafka.py json --partitions 4 --discard --runs 1` lasts under a second. On an idle machine of 32 cores, in turn:

| Build | M flows/s |
|---|---|
| 0.6.0 | 1.39, 1.41, 1.09 |
| With the fixes | 0.93, 0.94, 0.82 |
| The same, but no first cursor is stored | 0.77, 0.78, 0.74 |
| The same, but cursors have no landmarks | 0.83, 0.67, 0.99 |
| The same, but the topic is not watched | 0.84, 0.99, 0.95 |
| The same, but the queue is polled each 1 ms | 0.99, 0.92, 0.87 |

So the loss is real, and it is waiting: a flow takes 2.6 to 3.3 us of CPU in both builds. The first guess, a new partition's requests, was wrong, and so were the four above.
One cause was that the fetcher woke librdkafka only after 100 ms of an empty queue, where 0.6.0 did so at once. On another such machine, waking it at once gave 0.96, 0.81 and 1.01 against 0.64, 0.80 and 0.77. That was kept. It gains a quarter where a half was needed, and the rest is not traced.
