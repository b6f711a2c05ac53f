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
