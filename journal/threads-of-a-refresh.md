# Why threads did not shorten a refresh

It follows [a refresh in few passes](few-passes.md). On 32 quiet cores a refresh took 3 to 6 s with 4.5 cores busy, and a sweep of 20M cells took about one thread's time.

## Two causes

**The kernel queued the helpers on a few cores.** Our virtual machines boot with `sched_vcpu_pack=15`. A probe ran loops of 64 equal items, and asked each item for its core. This was on five cores of a busy machine.

| Work in a loop | Cores used | With each helper bound to a core | Wall time, ms | Bound |
|---|---|---|---|---|
| 1 ms | 2 | 4 | 0.58 | 0.45 |
| 8 ms | 2 | 4 | 4.9 | 3.3 |
| 64 ms | 2, by 5 threads | 4 | 31 | 22 |

**Nested loops were serial.** We ran the loops for 32 threads on one, timed each item, and dealt the items to 32 ideal cores. A sweep of 20M cells should then take 0.05 s, so our first guess, too few lanes and ranges, was wrong.
Of an ideal 3.3 s for two refreshes, about 1.15 s were tries, of which there are often three, each on one thread. The races for seeds were 0.5 s.

## What changed

| Change | What it addresses |
|---|---|
| A helper is woken on its own part of the cores, and is then free to move. Asio's pool cannot say which thread it wakes, so it was replaced | The first cause. Binding for good would trap a helper behind the rounds or another node |
| `parallel_teams` divides the spare threads among tries, random starts and races | The second |
| A loop calls no more helpers if at its pace it ends within 1.5 ms | On 32 quiet cores, waking a helper cost 0.08 to 0.13 ms of processor time. The 1.5 ms is a guess |
| A lane clears its own copy of the rows | 0.17 s of the simulation, on a few threads |
| The sample for long fibers is scored by blocks, on all threads | 0.13 s of it, on one |

What each gains by itself was not measured. The search decides as before: in four studies, with both kinds of factors on one and five threads, every logged gain was the same.

## Figures

These are single runs on 32 quiet cores, with all changes but the limit of 1.5 ms. The old build was not run beside them.

| `fit_study --entries 21000000 --preload 20000000 --batch-entries 1000000 --checks 0 --preload-refreshes 2`, with jemalloc | 1 thread | 8 | 32, four runs |
|---|---|---|---|
| Both searches, s | 11.35 | 3.8 | 2.9 to 3.2 |
| Their sweeps of all cells, s | 1.90 | 0.48 | 0.30 to 0.43 |
| Processor time of the whole study, s | 20.5 | 26.5 | 34 to 38 |

In `bench --nodes 1 --seed 570113 --preload 10M --rate 1M --seconds 12`, later refreshes took 1.4 to 2.0 s, and the p99 was 3.5 and 1.1 s. With no helpers in the idle class it was 5.4 s, in one run. Earlier runs of 25 s had 5.5 to 9.5 s.

**It costs processor time.** On five busy cores, a study of 1.5M entries that is mostly search took 11.2, 12.3 and 11.1 s of it before, and 12.7, 11.9 and 12.1 s now. That is 6% more. The cost of an entry in a steady feed was not measured.

## What it costs in a feed

The pool was taken out again until that was known. Then both builds ran in turn on 32 quiet cores, with the seeds 880201 to 880203. Every run passed its audit.

| `tidecp bench` | Without the pool, 722f9a4c | With it |
|---|---|---|
| `--nodes 1 --preload 10M --rate 1M --seconds 20`: p99, s | 5.9, 7.5, 6.2 | 0.86, 1.5, 2.8 |
| The same for 15 s on nine nodes | 2.9, 1.6, 1.5 | 1.5, **5.1**, 1.6 |
| `--nodes 1 --window 80M --timed-hours 3`: thousands of entries/s a core | 317, 272, 292 | **285, 242, 233** |

So it shortened one node's cold start, did nothing for nine, and took 11 to 25% more processor time in a feed. The study's 6% had been too hopeful.

**Width itself is the cost.** Without the pool, that window at 500,000 entries/s on four busy cores gave 423,000 with 4 threads and 368,000 with 32. The kernel's packing had hidden some of that, since most helpers came too late to find an item.
The rule of 1.5 ms did not help where it mattered: until an item had ended there was no pace, and all helpers were woken.

## A helper for each share of work

Each thread now times its own items, and calls helpers until each has a least share of the work that is left. Before any item has been timed, only a few are called. The work is still divided for all threads, so no sum changes its order.
e056c956 takes the settings from the environment. These ran in turn with the seeds 880301 to 880303, and no audit failed.

| Share for urgent work, rounds and the background, ms | Helpers wake on cores of their own | `--window 50M --timed-hours 3`, thousands of entries/s a core | A round there, ms | A cold start of 14 s: p99, s |
|---|---|---|---|---|
| No pool | Never | 221, 239, 250 | 145, 132, 121 | |
| The same with `--threads 6`, one run | Never | 298 | 147 | |
| 1, 2 and 20 | For urgent work | 272, 261, 218 | 135, 137, 136 | 6.1, 1.5, 2.9 |
| **1, 2 and 20** | **Always** | 245, 304, 249 | 130, 119, 125 | 2.9, 0.85, 2.7 |
| 2, 6 and 100, with fewer untimed helpers | For urgent work | 266, 309, 303 | 145, 142, 125 | 6.2, 3.3, 3.4 |

We had expected the third row to win, since only urgent work is waited for. It lost each cold start to the fourth. The likely reason is that the refresh which a version comes to wait for began in the background.
The fourth row is in the product. It costs no more than no pool, and its median is within that build's range, so no gain is claimed there. The last row takes a fifth less time than no pool, but gives up the cold start.

## What stands in the way

1. **A cold start still misses 2 s in most runs.**
2. **Work is divided for all threads, even if four do it.** Each lane has its own copy of the rows, which is cleared and added. Fewer lanes would change the order of the sums with the load.
3. **`grow` takes 1.3 s of the 3.** It is a chain of small passes, and `by_fiber` makes five tables in a row on one thread.
4. **A core has four runs,** so filtering it has four threads.
5. **A first nonnegative search is long.** One host's 72 hours take 16 s of one thread, against a target of 3 s. 81% is tries, and 63% is regrowing random starts that have lost a column. Regrowing only the best of each four could save about half, but it changes what is found, and was not tried.
