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

## What stands in the way

1. **Each wake is dear on a virtual machine,** and a core's loops hold a few milliseconds of work. If an entry's cost has risen, raise `kWorthHelp`, or leave the foreground's helpers to the kernel.
2. **`grow` takes 1.3 s of the 3.** It is a chain of small passes, and `by_fiber` makes five tables in a row on one thread.
3. **A core has four runs,** so filtering it has four threads.

## Not in the product yet

The changes are b33275d4 and 2c7d2b05, and a later commit takes them out again. They alter how every loop wakes its helpers, and their cost in a steady feed was not known.
