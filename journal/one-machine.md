# What bounds one machine

[The figures of 0.3.0](figures-of-0.3.0.md#one-machine) come with their commands. The runs here led up to
them, and also logged the time of each part of each step.

## A refresh's replay left the round thread

A full refresh works on a frozen copy, and then replays the changes that it missed. That was one round, in the
foreground. At a billion nonzeros a refresh takes over 30 s and misses 50 million entries, some 25 rounds' worth.

Now the replay is a background job too, repeated while each pass at least halves what is missed. Only the rest holds
up a round. At a billion, the passes took 3.2 s and 0.6 s, and all the foreground replays of a 100 s run took 0.6 s.
When the gate is already closed nothing is being published, so the replay stays in the foreground.

## The gate against the processor

At 1.5M entries/s the foreground takes 2.1 us an entry, or three cores. Its time went 55% to the model's round, 20%
to applying entries, 18% to merging runs and 6% to decoding. A profile is flat: the largest item is the kernel
clearing pages, at under a tenth.

A full refresh was due after about 41 s of growth, and the gate closes at twice that. So a refresh has one such
interval, and five cores that it shares with checkpoints and exports. Two runs began from the same folder:

| | Full refresh | Background processor time | p99 freshness |
|---|---|---|---|
| No readers | 33 s | 370 s | 2.08 s |
| 400 readers and an exporter | 73 s | 556 s | 40.7 s |

The exporter is one thread, so it explains at most 130 s of the difference. The refresh has a random seed, and
probably did more work too. Two cures were rejected without a trial:

- **Start earlier.** A refresh settles the books only as of its start, so even back to back, each must take under
  half of the gate's limit.
- **Close the gate later.** The reported fit was already seen to drift past its tolerance at 10% growth
  ([the gate](gate.md)).

What was left was [a cheaper refresh](refresh.md#scouts-read-a-miniature). With it, and exports that yield, one run of
f939361 with the readers gave a p99 of 2.3 s, which still misses 2 s.

## The tail at a billion nonzeros

Three traced runs with the readers, on a busy machine, had a p99 of 1.5, 2.0 and 2.1 s. In the first, which we read step by
step, the gate never closed under load. Finishing a refresh held up a round for at most 0.24 s, and so did a rebalance. The slow
rounds came in trains, beside the long refreshes. Those slowed every part of a round, to about 0.7 us an entry, where
an entry arrives every 0.67 us. So each round left a larger one, up to 1.6M entries and a second, and a batch waits for two.
The tensor was also being saved throughout, as it is after a restart with a long log.

We tried the background at niceness 12 in place of 5, side by side from one folder:

| Niceness | p99 freshness, s | Longest step, s | Seconds of rounds beside a refresh | Readers' p99, ms |
|---|---|---|---|---|
| 5 | 2.02, 2.12 | 1.23, 1.53 | 58, 52 | 27, 26 |
| 12 | 1.73, 1.39 | 1.06, 0.91 | 71, 67 | 29, 24 |

That is promising, and was not adopted. It is two runs with the cores not swapped, and it lengthens refreshes by a quarter.
On the idle machine two runs of six then stalled for 6 and 14 s, with refusals. We have no trace of those. They had fewer
refreshes and more background time, which suggests a long refresh that met the gate, and a lower priority would make that worse.

### It was the gate

Later runs read `/metrics` twice a second. `bench/billion.sh` with seed 83, on an idle machine, the two commits in turn from one
folder that 0.2.0 had loaded. Each cell has three runs without readers, and then three with them.

| | 0.2.0 (34f153f) | 3cdb840 |
|---|---|---|
| p99 freshness, s | 4.72, 6.22, 6.31; 5.01, 8.10, 5.45 | 0.44, 0.42, 2.48; 0.45, 0.45, 2.67 |
| Seconds with the gate closed | 4.5, 5.5, 6; 4.5, 7.5, 5.5 | 0, 0, 1.5; 0, 0, 2.5 |
| Refusals | 473, 840, 881; 516, 1,358, 688 | None |
| Readers' p99, ms | 20, 21, 19 | 15, 15, 53 |
| Peak memory over the median | 1.37, 1.32, 1.35; 1.41, 1.40, 1.44 | 1.22, 1.21, 1.16; 1.19, 1.21, 1.19 |
| Seconds that the host kept the processors waiting | 4, 2, 1 | 2, 2, 356 |

In every run of 0.2.0 the gate closed 80 s in, and stayed closed until a refresh ended. The new code
[settles the uncertainty earlier](gate.md#the-uncertainty-closed-it-at-a-billion-nonzeros), so the gate stays open or closes briefly.
In its third run the host withheld 15% as much processor time as the run used. No refresh ended between 60 and 113 s, and the
gate closed at 80 s again.

We blamed the host, which was at most half right. With seed 84 and 3c3bd7a, on an idle host, the gate closed at 81 s for about 2 s in
one run of three, on both nodes, and p99 was 1.99 and 1.66 s. Which of the gate's limits that was, and why both nodes of a run
agree, we did not trace. Starting the refresh early (a9570f9) beside the early settling is the next thing to try.

The manual's figures for 8857134, with seed 1, were a p99 of 11.96, 5.13 and 1.19 s without readers, and 2.42, 2.23 and 1.46 s with them.

## Moving the cache, or dropping it

A tile's rows are its cache, and move with it. The alternative drops the cache on a move, and has a refresh solve it
again from the cells (05e4ef4, removed in 445a91d). On nine nodes, one after the other on one growing tensor:

| p99 freshness | Nonzeros | A node joins | It is removed |
|---|---|---|---|
| Moved | 77 to 93 million | 1.6 s | 3.3 s |
| Dropped | 93 to 109 million | 10.0 s | 13.6 s |

Dropping closes the gate for a full refresh after each step of a move, and that cost grows with the tensor.

Normal p99 was 0.63 s, so moving missed its target too, for two reasons. One step moved up to six rounds' worth of
cells and took 0.9 s; the bound is now two. And no step of the removal took over 0.5 s, but requests timed out on the
removed node, which hears nothing once it has left. A leaving node now turns batches away at once.
After both changes, on two more cores, a join took p99 from 0.33 s to 0.57 s, and a removal to 0.44 s.
On an idle machine, and with later code, those two are much the same but normal is 0.17 s, so both miss 2x again.
[Moving tiles](moving-tiles.md) has the trace, and what came of it.

## Readers after a minority is lost

Their p99 was as long as the gap in publishing. When a row's owner and its backup are both lost, the row cannot be
read until a refresh has made a new version. Each of the benchmark's readers also queued its later requests behind
one that was being retried, even those that could have been served. They are now [open loop](audit.md).

On 16 cores of a busy machine, a43bb2b had a worst freshness of 3.0 to 4.4 s after a follower was killed, 4.6 to 5.1 s after the
leader, and 10.1 to 11.9 s after four of nine.

## Memory

Cells take 5.9 bytes. Under load the process grew from 7.4 to 11.4 bytes a nonzero, and we blamed the snapshots of
checkpoints and refreshes. jemalloc's heap profile (`MALLOC_CONF=prof:true`) said otherwise. One node on four cores, from
273M nonzeros, at 500k entries/s for 70 s; idle it takes 2.1 GB. One run each, with the range of six profiles:

| GB | Before | Rows merge later, and a checkpoint frees what it has saved | Freed pages also go back after 1 s, not 5 |
|---|---|---|---|
| Row layers, of which the live ones are 0.1 | 1.7-2.6 | 1.3-1.7 | 0.7-1.3 |
| Runs of cells, of which the live ones are 1.8 | 2.0-3.4 | 1.9-2.2 | 2.0-2.2 |
| Resident and not allocated, mean | 0.64 | 0.56 | 0.24 |
| Peak of the process | 6.0 | 5.4 | 4.6 |

The last two runs have the same rule for rows, so their difference there is the spread between runs. The first also saved
the tensor more often. Processor time did not rise.

Every version stays readable for 12 s, and keeps each layer that a merge made for it. That follows the rate and not the
tensor, so small tensors show 40 bytes a nonzero or more. It is still the largest share. Keeping old versions as a base and
their unmerged layers would by our estimate save a third of it, and would slow their readers; that was not built.
