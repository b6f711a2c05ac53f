# Overlapping a load, and sending less of it

## The problem

Thirty billion nonzeros in 20 minutes need about 1M entries a second from each of 48 machines. [0.8.0 made half of that](where-the-time-goes.md#080-on-48-machines) between its refreshes. Every admission was delivered, then applied, then merged, and each of those waited for its slowest machine.
Twelve such machines, with the full size's share of cells each, showed the rest. They sent 64 bytes an entry, and were idle for a quarter to a third of the time. Their tunnels and sockets took a fifth of their processors, and the generator nearly as much. Each bin was saved three or four times.

## What each change gained

Six nodes of one thread and their six generators shared four cores of a busy machine. Each node could receive 10 MB/s from its peers, by `tc` in a network namespace. They loaded the first 110M entries of `--window 400M --seed 7` with TLS, once for each row. The rate is that of the load's steps, without its refreshes.

| | M entries/s | What the links allow | Bytes an entry in stripes and deliveries | Written to disk | Peak memory, MB |
|---|---|---|---|---|---|
| Neither | 1.30 | 1.60 | 37.6 | 38.8 | 2,888 |
| Parts that overlap | 1.43 | 1.60 | 37.5 | 38.7 | 3,030 |
| Compressed entries | 1.59 | 2.40 | 25.0 | 28.9 | 2,910 |
| Both | **1.84** | 2.39 | 25.1 | 29.2 | 3,006 |

**Where the processors are the limit, overlap gained nothing.** With no limit on the links, and three of the six nodes stopped for 0.3 s of each second, compression alone made 3.08 and 2.43M/s, and both 2.94 and 2.72. Processes that share cores use each other's waits already, so one machine cannot show what machines of their own would gain. It costs 3 to 5% of memory.

## Fewer bytes

A batch of 100,000 entries of the full stream took 15.2 bytes an entry, since a block of 128 numbers is as wide as its widest. Its columns have an entropy of about 9.2. On 48 nodes each of those bytes crosses the network 3.2 times.

| Option | Bytes | To encode and decode, ns | |
|---|---|---|---|
| Each column as four planes of bytes, by zstd's level 1 | 9.7 | 38 and 10 | Built. Planes that look random skip it, which saves about 8 ns |
| The same with few matches sought | 9.7 to 9.8 | 24 to 27 and 9 | It needs a setting that zstd calls experimental |
| A table of common values and patched blocks | About 10 | | On paper. It would be quicker, and much more code |
| Sorting a batch by a host, and coding the steps | About 7.7 | 15 to 20 more | On paper. That is about what the bytes would save |

The times are of zstd alone, on one such batch. A batch of under 8,192 entries keeps the old form. A writer now joins what it has for one receiver, since a batch's part for one of 48 would be too small. Stripes have the new form from level 9 on.

## Parts that overlap

The leader goes on admitting while a load's step runs, up to three admissions beyond the usual one, and at most a 32nd of the stored cells. The next step takes them all, in parts. Each part is delivered by a job with its own team, and two travel while one is stored.

| Option | Why it lost, on paper |
|---|---|
| Steps that do not wait for their tallies | Spreads, hand-overs and the census are collective, and change the placement under a delivery |
| One pipeline on the rounds' team | Its exchanges would still go one at a time. And a fast worker's work would hide in its waits, so that an ordinary one would seem slow |

**Our mistake: the fast machines took all the room.** It opens at the start of a step, and goes to whoever has made new batches first. In the simulation a sender that needed 60 ms for a batch got 0.45 of the others' rate, in steps of 330 ms. Over a load it would have fallen hours behind, and its rows would have come late for sealed bins.
Each writer now has an equal part of the room. That gave 0.83 while a stripe could overshoot the part, and 1.0 once it had to fit. A sender that is slower than the rounds still falls behind.

## Saving a bin once

A load saved whenever its log had half of its room, which was mostly just before a bin's end. So it wrote the nearly full bin whole, and sealed it seconds later. Three things have changed.

- An entry takes a third less of the log.
- The room no longer counts a copy of the deliveries, which a load does not keep. The plan of 15.5 bytes a nonzero is the same, but a load's disks now come nearer to it.
- As a stream's does, the log may be 1.7 times as long once the open bin is 60% full.

Five nodes that loaded all of `--window 200M` then wrote each bin once as a sealed file, and with it the start of the next. That start was half a bin, since a bin counts as quiet only after eight rounds, which are a quarter of an hour's entries there and 7% at the full size. These changes were not timed apart.

A load's saves also run at the usual priority, since overlap leaves a slow machine no idle time. We did not measure that.

## Stripes and slow nodes

On 48 nodes a stripe can do without three. If a fourth was 250 ms late, the stripe was sent again with more redundancy, also to the slow nodes. Under a backlog of 1.5M entries a worker it now waits 2 s.
**We could not show a gain.** Twenty nodes, of which five were stopped for a quarter of the time, sent 34.7 bytes an entry before and 34.3 after. On one overloaded machine the majority is slow too, which already lengthens the wait.

## On 48 machines

The first five minutes of the full size, on bdda2ca3, stored about 55M entries/s between refreshes, once three admissions could go ahead. 0.8.0 had made 24M on other machines of that kind. Shares by speed came in the same build, so this is not the gain of these changes alone. The run also showed [a save too many](bugs/log_sized_by_the_roots_share.md).

## What stands in the way

- **Processor time.** An entry of a load takes about 840 ns in the nodes and 215 in its generator here, with the load's refreshes, and 2,400 on those machines. No function has a tenth of it. The largest parts are apply, the generator, and a body of 40 bytes that goes through TLS.
- **The code.** Any minority may be lost, so a stripe is more than doubled, and is two thirds of what a load sends.
- **A seal is three passes in a row:** writing, coding, and reading the coded copy back. It took 40 to 60 s for 85M cells a node at the lowest priority. On the 48, the last machine wrote for 50 s, and the other two passes took 16 s each, nearly all of it waiting. A bin arrives in 100 s there, so a faster load would wait for its seals.
- Small fragments in a feed were not changed.
