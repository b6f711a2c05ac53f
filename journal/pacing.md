# Versions come as seldom as freshness allows

## The problem

In 0.3.0 the leader admitted the next batches as soon as a version was published. So rounds ran back to back, and the faster a
round became, the fewer entries it took. Its fixed costs then filled the time that was saved: messages between all workers, a control record
and its sync on every node, and solving each popular row again. A profile of nine nodes at a modest rate showed mostly
wake-ups and small messages, and little arithmetic. No faster kernel could have helped.

## Options

| Option | Outcome |
|---|---|
| A fixed interval between versions | Not built. A sender that waits for each acknowledgement would get one batch through in each interval, and small clusters would be slow for nothing. |
| **One target for freshness** (7323153) | Kept. The interval is the target less twice a version's measured time. It is cut short when versions are cheap, when an admission is full, or when the senders have gone quiet. |

The rule for quiet senders matters most to users. A script that sends one batch at a time sees no pacing at all.

Three smaller costs showed once rounds were rarer:

- Every task that waited on the node's lock woke at every notification. Now the notifier tests the waiter's condition (87006af).
- Each read of `latest` asked the leader for a heartbeat of its own, to and from every node. While several nodes have readers, they share one in 15 ms (c07be27).
- A stripe was written as soon as the last was durable, so stripes shrank as rounds had. A writer now lingers for more batches.

| Nine nodes of one thread on 8 cores, 20M nonzeros, 200k entries/s | Entries a core-second | p99 freshness | Bytes between nodes, an entry |
|---|---|---|---|
| Before | 29,400 | 8.5 s | 311 |
| With all four, and a cheaper survey | 40,200 | 4.1 s | 248 |

Each is one run, and we did not measure the changes apart.

## Loading without a flag

`--bulk-load` existed because the engine could not tell a load from a burst. The difference is how long it lasts. `engine::Backlog` notes when
admissions began to be full, and refreshes are put off for longer as that age grows. So the flag was removed, and the backlog after an outage
gets the same treatment as a planned load. [Loading billions of entries](bulk-load.md) has the earlier designs.

## A batch waits before it is refused

Under a backlog on one core, 2,000 batches met over 7,000 refusals. Each refused batch had been received, decoded and digested first, and an
unlucky one could be refused again and again. Now a batch waits up to 5 s for a place in the queue.

| One core, 20M entries as fast as accepted, one run each | Entries/s | Refusals | p99 freshness | Peak memory, a nonzero |
|---|---|---|---|---|
| Refuse at once | 325,000 | 7,142 | 61 s | 67 bytes |
| **Wait** | 343,000 | 681, and 28 attempts that failed and were sent again | 29 s | 71 |
| Wait, and keep freed pages for 10 s in place of 1 s | 387,000 | 499 | 25 s | 78 |

The last was only a setting of the allocator, `dirty_decay_ms:10000`. We left it, because it also raised memory at rest from 25 to 40 bytes, and
a node refuses batches by its resident size.

## A backlog that never ended

The first rule said that a backlog lasts while admissions are at least an eighth full. A run of the findings' benchmark then showed three nodes
with 14 versions in 150 s, at 500,000 entries/s, on a machine that was 85% idle. During a backlog the root asks the leader for more, and the leader waits
until it has that eighth. So any steady stream above some rate kept a backlog alive for ever. The benchmark had hidden it, because its preload
ends with a pause.

The queue's length cannot tell a load from a fast stream, since rounds that only store cells empty it in both cases. The workers' idleness can.
A backlog now ends once they have waited longer than they worked, by 1 to 10 s. We first watched single seconds, but [on 32 machines](rehearsal.md) one round takes that long.

## A trap of small versions

A trace of nine nodes at 1.5M entries/s showed ten seconds with ten versions a second, between minutes with one. Nine writers that each linger leave gaps of 30 ms. Once a
version took 60 ms, such a gap passed for the senders' silence, so the next version was as small and as quick. Faster rounds had made the trap easier to enter.

A silence must now also be twice the longest recent gap between two offers of the same admission (f8d6000). A lone sender that waits for its answer has no such gaps, so it loses nothing.
An hour of the stream then took 185 versions in place of 261, and 87 bytes an entry in place of 92.

## A load that outlived its backlog

A backlog survives four pauses after a long refresh. In one benchmark run the preload's last refresh came by the clock, just before its end would have been noticed. The first timed round, of 10,000 entries,
then only stored its cells, which closes the gate. It took 24 s of idleness to end the backlog, and 16 s for the refresh. Now a round leaves an open gate for a load only if its admission is nearly full (a735c11).

## A load that dwarfs the tensor

[The peer](peers.md) is compared on 20M entries into an empty node. On one core, of 40 s: 14 went to storing, 11 to a refresh in the middle, 7 to the last, 3 to a survey that competed with it, and 2 to a first
version of 50,000 entries. The storing included five saves. Rounds were 1%.

The rule that a backlog may rest only three times as long as it has lasted protects a short burst on a large tensor. It buys nothing when the published version is a small part of what is arriving.
So a backlog of eight times the tensor is a load at once, for up to 30 s. A load also lets its log reach 384 MB before it saves, and no deep survey starts behind a closed gate.

| Seconds, one run each | Before | After |
|---|---|---|
| One core | 39.7, for 8 hours | 23.8, for 24 hours |
| Eight cores, 24 hours | 10.0 | 8.0 |

The three went in together, with faster sweeps and a faster store, so we cannot say what each gains alone.

Beside the peer, the ratios went from 2.1 and 2.8 to 3.6 and 5.4 on one core and eight, and from 1.7 and 2.3 to 3.2 and 3.6 for 8 hours. The targets of 5 and 15 are missed. Of 8.7 s in one traced run on eight cores, the first version took 0.4,
storing 2.3, noticing that the load had ended 1.0, and the refresh 5.0. Fifteen times would be 1.9 s in all. Drawing seeds was a serial quarter of that refresh, and now runs on five threads.

Our first build of the peer took 49 s on eight cores, which would have made the ratio 6.4 for a slower tidecp. It had the pthreads build of OpenBLAS, whose threads compete with OpenMP's. With the OpenMP build it takes 29 s.

## A stream or a sender that waits

The rule for quiet senders took every gap of a slight stream for its end, so three nodes made a version for each batch. No rule on gaps alone can tell the two apart: we worked one out that
learnt the gaps, and the writers' lingering would have fooled it into slowing a script of eight threads tenfold. Only a stream keeps its rate when it is held back. So after 3 s of batches the leader tries that
(`Steadiness`), and stops when the rate falls by a fifth or an admission has one batch. Each failure puts the next try off four times as long, and a lone sender loses under 2% in the unit test.

A stream gets at most four versions a second, and an interval of up to 16 versions' time in place of 8. That costs a slight stream up to 0.25 s of freshness. The usual target fell from 1.6 to 1.2 s on nine nodes,
since a p99 of 1.5 s could not be met under it. With 30 batches a second into three nodes, on an overloaded machine, one run each gave 28 versions a second before and 8.1 after. We expected 4, and did not trace the rest.

## An idle node

Each node confirms five times a second that it is current, for the bound on staleness, and each confirmation made the leader beat. Nobody waits for those, so they now wait for the next heartbeat.
A node whose readers have just confirmed skips its own.

| `bench/idle.py`, a node each second, one run on a busy machine | Processor, ms | Wake-ups | Packets |
|---|---|---|---|
| 9 nodes, before | 14.7 | 145 | 214 |
| After | 9.0 | 109 | 130 |
| 27 nodes, before | 26.9 | 257 | 566 |
| After | 11.5 | 156 | 252 |

Other commits lie between those builds. Most of the rest is probably the probes of links, whose pace is that of finding a failure.

## What a read costs

A wake-up costs 60 to 100 us on this machine, by the table above. So reads matter more than bytes: the benchmark's 600 a second took about 6,000 wake-ups on nine nodes, by our count from the code.
At 1.5M entries/s that is 250 to 400 ns an entry, of the 450 that the target leaves for all but the mathematics. A third were the four rows that told whether a component is cancelled,
which a nonnegative one never is. Those are gone. The rest needs reads that never leave the event loop, or leases, which rest on clocks. Neither was built.

| ns an entry, before these changes | One node, 1.5M/s | Nine, 0.32M/s | What it follows |
|---|---|---|---|
| Decoding, digesting and encoding a batch | 30 | 21 | Entries |
| Delivery: decoding, dealing, encoding and decoding again | 21 | 109 | Entries |
| Coding and storing stripes | 17 | 104 | Stripes |
| The model log, the backup and the fragments | 30 | 93 | Changed rows |
| Ranking labels for readers | 8 | 119 | Changed rows |

The first two have a limit near 15 and 35 ns, at 10 GB/s for each pass over an entry's 72 bytes. They were not changed.

## One pipe

A log has one batch of at most a million rows in flight, so its rate is one such batch for each upload, stripe and admission in turn. For 3M rows/s those must overlap: a batch would name the cursor of one
that is not yet admitted, its node would store it at once, and offer it only after that one. The ledger already refuses a batch whose cursor is wrong. It was not built. Nine new nodes of one thread took 15M rows of CSV at 0.61M a second, under a load average of 130, and the pipe used 0.58 us a row.

It was built later, as `pipelined=true` (the commit "Let one log have several batches in flight"), and **is not in the release**. One simulated seed failed with it, and was traced too late to finish the tests.
By our reading the cause lay elsewhere: a recovery that warmed the last deferred period kept that period's totals, and later versions counted them twice.

| Option | Outcome |
|---|---|
| Larger batches | Rejected on paper. One thread of one node decodes and deals out each, so its time grows with it |
| Offer a batch once the one before is admitted | Rejected on paper. That is still one batch a version |
| Send all to one node, which offers them in order | Rejected on paper. Its link would carry every row three times |
| **Any node stores an early batch, and the leader holds its offer** | Kept. One record then admits a whole run of them, under the ledger's old rule |

- The ledger keeps only a producer's last batch. So each node remembers the last 4,096 that it applied, to acknowledge the others. If it has forgotten, the sender finds a later batch's cursor.
- An early batch is tried once. After any failure it waits for the one before, and goes the usual way. That also covers a split, which shifts all later seqs.
- Early batches could fill a queue, and keep out the one that they wait for. So they leave room, and never count against it alone.
- Only a lone log that fills a whole batch while one is in flight becomes a pipeline, of 16 batches of 262,144 rows.

| One run each, on 4 cores of a machine with a load of over 100 | Before | After |
|---|---|---|
| 20M rows of CSV to a stand-in that answers after 0.8 s (`bench/ingest_pipe.py`) | 0.92M rows/s | 1.93M |
| 10M rows into three new nodes of rank 2, on the same cores | 7.3 s | 8.6 s |
| Into one | 8.3 s | 7.5 s |
| Into three, whose leader is killed | 20.9 s | 19.4 s |
| The sender's peak memory in those | 360 to 390 MB | 440 to 760 MB |

All gave the same cells and digest, as did a run with the leader paused. So it gains where acknowledgements are the limit, and nothing where cores are. **Nine machines were not tried, and 3M rows/s is not shown.**
The sender's profile is flat. About a third of it is on the one thread that hashes and orders the records, which should be the next limit.
