# The speed of ingest after the fixes

## Small logs

They were the worst gap, and [the node was at fault](bugs/empty_batches_wait_for_a_round.md).

## Large logs

`ingest_formats --rows 2000000`, three alternate runs each on four cores of a very busy machine, in nanoseconds of processor time a row. The gaps are about as large as the noise, and wall times said nothing.

| | 0.8.0 | After the fixes | Now |
|---|---|---|---|
| Zeek's table | 612 to 649 | 626 to 677 | 615 to 657 |
| nfdump, one router | 1,347 to 1,424 | 1,498 to 1,592 | 1,345 to 1,531 |
| nfdump, 20 routers | 1,449 to 1,568 | 1,440 to 1,573 | 1,400 to 1,617 |

Routers' logs take 190 to 212 MiB, where 0.8.0 took 186 to 197. Before the change below, on a quieter machine, 0.8.0 was 9 to 14% faster on those, and 0 to 16% on Zeek's table and JSON. Gzipped logs were within 6%.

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
