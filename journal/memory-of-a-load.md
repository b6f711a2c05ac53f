# The memory of a load

## The problem

With its preload, `bench --window 100M --timed-hours 4 --nodes 1` peaked at 53 to 61 bytes a nonzero on 32 cores, where 0.7.0 had [29 to 45](where-the-time-goes.md#one-machine).
The same command on four cores, with `--threads 32`, peaked at 20. So the cause depended on how much arrives while something else runs.

`bench/heap.py` was written for this. It runs the benchmark under jemalloc's profiler, and lists the owners of the largest heap.

## A wrong guess, which was a fault too

A node of 32 threads takes rounds of 8M entries. I brought those about with `--concurrency 700`, and the peak rose as expected. An entry of such a round took 230 bytes, since all 32 tiles sorted their quarter of a million entries at once.

`--window 50M --seconds 1 --rate 100000 --threads 32 --concurrency 700`, on four cores of a busy machine, once each:

| | The peak, bytes a nonzero | The largest heap, MB |
|---|---|---|
| 0.7.0 | 56.5 | 2,537 |
| Before | 47.0 | 1,867 |
| A tile applies a large round in parts of 32,768 entries, by source | 41.4 | 1,496 |
| And a load's rounds have 2M entries at most | 36.5 | Not taken |

The parts also stay in the cache. In `store_bench --round 8000000 --threads 32`, apply went from 197 and 200 ns an entry to 180 and 167, side by side.

**But 0.7.0 was worse still, so this was not the regression.** The benchmark has only 2.56M entries in flight, and its rounds are no larger. I should have seen that before I built anything.

## The cause

One profile on 32 quiet cores showed it. The largest heap had 3,787 MB:

| MB | What |
|---|---|
| 1,143 on the helpers, 805 and 46 | `sift`. Its copy alone is 29M cells of 28 bytes |
| 846 | Stripes |
| 581 | Runs of cells |

A load now goes on beside its refresh, and a fast machine takes tens of millions of entries meanwhile.

1. **The catch-up sifted all of them** for a quick round. A refreshed model has few verdicts, so nearly every cell was kept, once by its part and once in the copy. Only then did it learn that so large a batch is a flush by itself, and threw the cells away. It now sums the members' pieces first (`absorb_many`). The rows are the same bits.
2. **Stripes stayed in their writer's cache until their version was published.** Only rounds that put off the model freed theirs. Now any round does, while more than a full admission is pending. A replay then reads them from the log.

The profile's stacks do not go up as far as the catch-up. I infer it from the size, which no round has.

The sum first came before every catch-up, also of small models. That one message moved a simulated feed's worst lag from under 58 s to 59.2, which is past the limit of `Feed.CatchesUpAfterAnOutage`. Small models never sift, so they no longer send it. The test is that near its limit, though.

## The result

`bench/heap.py` with `--window 100M --timed-hours 1 --seed 811027` on 32 quiet cores, once, with all four changes: **36.7 bytes a nonzero with the preload,** and 32.8 in the timed load. The profiled run before them had reached 4.2 GB, or about 42 by samples a second apart. So that run did not reach the 53 to 61, which were of an earlier build and four timed hours. The changes were not run apart there.
The largest heap had 3,043 MB, of which 479 are the patterns, which are new since the first profile.

## With patterns

One run ended at 31.9 bytes a nonzero, where a build without patterns had 20.0. These are all of `bench --window 100M --timed-hours 3 --rate 450k --nodes 1 --threads 3 --seed 4477` under jemalloc's profiler, in turn, on six cores of a very busy machine:

| | At the end | The timed load's peak | With the preload | Patterns keep, MB | A pass adds |
|---|---|---|---|---|---|
| 0.7.0 | 23.1 | 24.1 | 24.1 | | |
| 36b999da | 30.1 | 30.1 | 30.2 | 720 | 300 |
| With [smaller tables](patterns.md), twice | 24.3, 21.5 | 26.5, 25.4 | 26.6, 27.6 | 350, 310 | Up to 310 |

**All of the growth was the patterns',** and half of it had been thought to lie elsewhere, because their rates and a pass were not counted. Rows and cells swing alike in both releases: the retained versions' rows between 200 and 800 MB, and cells between 150 and 700.
The timed load is now 5 and 10% above 0.7.0. **With the preload it is 10 and 15%, so the tenth is still missed.** In the second run the largest heap was in the preload, when a pass met 800 MB of rows and 600 of cells. The next step would be a pass that keeps less than its 21 bytes for each cell of an hour.

## What is left

- The changes that a flush has missed are still sifted at once, as are those of a refresh if rows are owed.
- A backlog of stripes that are not yet applied stays in memory, at 15 bytes an entry.

## Many threads, and a load that is not taken for one

On 32 quiet cores the timed load then peaked at 32 to 34 bytes a nonzero, against 0.7.0's 26 to 28. We guessed that the threads' scratch space was the rest. It was the smaller part.
All runs below are single ones of `bench --window 100M --nodes 1` on a busy machine, under the profiler, with the folder's size sampled twice a second.

**Four threads were worse than 32.** With `--seed 551901` on four cores, 32 threads peaked at 2.9 GB, where 0.7.0 had 2.6, and four threads at 3.2 and 3.3.
The log showed why. The pace judged that the preload had eased, at 29M entries. The next version then took 108M more in 28 s, by ordinary rounds, since a version takes batches for three times its last hold. Only a load could save ahead of its version, so nothing was sealed and no log was freed.

Any version now saves ahead once it has stored two full admissions, and nothing has begun to open its gate. It saves its model as distrusted, as a load does, so a recovery meets nothing new. No decision of the pace changes.

| `--seconds 1 --threads 4` | Peak memory, MB | Unsealed cells in the heap | Peak disk |
|---|---|---|---|
| Before | 3,331 | 980 | 2,779 |
| After | 2,472 | 470 | 1,546 |

Each save of the open bin is work that the long version had skipped. The machine was too busy to measure that.
We did not make such a version a load again, though its rounds would be cheaper: a cold start's backlog looks the same, and would wait up to 30 s for a version.

### What else was tried

| Change | By itself | |
|---|---|---|
| An MTTKRP's posts grow to what they carry, and reserve nothing | Their most was 257 MB on 32 threads, and 457 in 0.7.0. Now it is 166 and 177 | Kept |
| A walk leaves large young runs unmerged | Its copy still reached 396 MB, against 411. We think that a backlog's runs are too small for that rule | Dropped |
| Freed pages go back after 1 s while they are 15% of the peak and the node is within 15% of it | See below | Committed as 4d206aca, and undone |

At each new peak, 300 to 900 MB were freed pages, too scattered for the large block that had just been asked for. These are four pairs of `--window 50M --timed-hours 3 --rate 400k --threads 16`, each side by side on four cores:

| | Peak, MB | System time, s | User time, s |
|---|---|---|---|
| As it is | 2,104, 2,361, 1,939, 1,761 | 19, 22, 24, 22 | 163, 170, 193, 181 |
| With that rule | 1,843, 1,550, 1,855, 1,803 | 24, 25, 25, 26 | 185, 188, 169, 186 |

The peak fell by a seventh on average, but by nothing in two pairs, and the system time rose in all four. Processor time is the scarcer of the two, and a node near its limit keeps no freed pages in any case.

### Where that leaves 32 cores

With `--timed-hours 4 --seed 662310` on 32 cores at a load of 60 to 100, and the two changes that were kept:

| | Timed peak, bytes a nonzero | Disk in the timed load | Disk at any time, MB |
|---|---|---|---|
| 0.7.0, which fell a minute behind | 37.0 | 17.2 | 1,801 |
| Now | 32.5 | 16.6 | 1,764 |

So a busy machine cannot compare the releases' memory, and **the tenth was not shown to be met.** The disks are alike.
The ten largest heaps of a later run's timed load had 2,320 MB. The patterns had 460 of those, which is about the gap to 0.7.0. Young cells had 480, the retained versions' rows 500, and no scratch space had more than 85.
