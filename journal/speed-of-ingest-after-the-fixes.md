# The speed of ingest after the fixes

## Small logs

They were the worst gap, and [the node was at fault](bugs/empty_batches_wait_for_a_round.md).

## Large logs

RESULTS

One thread judges the rows in order, and bounds a router's log. A seventh of its time went to one instruction, which waited for a new connection's slot in a table of 50 MB. The prefetch reaches only the first slot of a group.

| Try | Samples of that wait, of about 11,000 |
|---|---|
| As it was | 1,370 to 1,480 |
| Build the connection aside, and store it last | 1,390 to 1,570, in the next function |
| Prefetch the waiting rows and their records | 1,540 to 1,600, and no gain elsewhere |
| **Append connections to a vector, with a table of indexes** | 580 to 660 |

The rest is spread thinly. A lone reply holds 32,768 rows behind it, so nearly every row of a router leaves the cache between its verdict and its batch.

## A keyed topic

`ingest_kafka --partitions 8 --connections 60000 --discard`, two runs each on four busy cores.

| | JSON, us a flow | MiB | Protobuf, us a flow | MiB |
|---|---|---|---|---|
| 0.8.0 | 3.4 | 400 | 2.4 to 2.6 | 530 |
| With [the lookout](routers-in-different-partitions.md) | 5.3 to 5.4 | 610 to 630 | 4.2 to 4.7 | 830 to 850 |
| It fetches 256 KiB at a time | Not measured | | 5.2 to 5.7, on a busier machine | 710 to 740 |

The time is the second fetch and parse. The lookout's own table takes 5%. Handing its parsed rows to the readers was not built: it must be a second ahead of them, and a second of a fast topic, at some 400 bytes a row, would take more memory than was saved. A shorter queue saved 40 MiB more, and was left out since librdkafka may then pause its fetches.
