# A refresh in few passes

It follows [checks on cores](checks-on-cores.md). Times are processor times on a machine that was two to five times oversubscribed, unless they say otherwise, and each is one run.

## The problem

[On 48 machines](where-the-time-goes.md) a refresh in a load took 2.5 to 5 us a cell, where a pass takes 15 ns. On one node with 300M cells, refreshes and looks were 1,840 of 4,130 ns an entry.
The passes had only been counted from the code. `fit_study --seal` now puts the closed bins into files and counts the bytes that are read from them.

    fit_study --checks 0 --verbose --seal --members 5 --seed 7301 --entries 110000000 --preload 90000000 --preload-refreshes 3 --batch-entries 500000

| Refresh | Passes before | Now | Seconds before | Now | Fit before | Now |
|---|---|---|---|---|---|---|
| The first, of 16M cells | 58 | 12 | 32.6 | 11.9 | 0.3422 | 0.3422 |
| A load of 32M, in which `settle` ran | 22 | 10 | 18.6 | 9.4 | 0.3333 | 0.3332 |
| A load of 63M, with a lift | 22 | 13 | 36.1 | 16.2 | 0.3097 | 0.3095 |
| A calm one of 74M | 6.4 | 5.6 | 11.9 | 7.2 | 0.3041 | 0.3038 |

That table flatters. The old build had its slabs cut down to half a byte a cell, as a large tensor's were, the new one had all of 64 MB, and the machine was quieter for it. With whole slabs on both sides, and side by side, three members took these:

| `--members 3 --seed 7305 --entries 3000000000 --hours 240 --preload 70000000 --preload-refreshes 2` | Passes before | Now | Nanoseconds a cell before | Now |
|---|---|---|---|---|
| The first refresh, 25M cells | 13.0 | 10.0 | 634 | 495 |
| A load of 50M, with a lift | 17.9 | 13.5 | 361 | 289 |

**We did not reproduce the 445 s.** That is about 100 passes. What these runs show is that slabs and `settle` each multiply the passes, and that they do so no longer or four times less.

## What changed

| Change | What it gained by itself |
|---|---|
| A sweep goes time, ports, sources, destinations. So a load needs no pass for time before it, and a new component no solve of the hosts after it | One pass, and two or more. That solve had found 3 of 91,356 sources lagging |
| A lift is the hosts and then a sweep, and keeps its first faint rows unless it leads by an allowance | One to three passes of eight |
| A creeping model settles on the core. It does so on all cells only if its lift has lost 0.3 of the allowance | 6 passes and a further sweep in the second row above, and up to 744 by the old rule |
| A slab of destinations may take two bytes a cell, if that is under 0.4 of the refresh's memory | A quarter as many slabs from 130M cells a member on. Not measured at that size |
| Slices are summed in a file's own numbers | 21 ns a cell became 11 |
| A file's binding keeps those sums, in two bytes a label | A look reads no old file for them. They had been three quarters of the looks at 300M cells |
| A core's values are decoded by vectors. They are doubles, which took the slow path of raw counts in every sweep | Twins 0.41 s to 0.17, an inventory 1.4 to 0.4, partly by a quieter machine |
| A signed random start that has lost columns is not regrown | It was up to a third of a start on a first tensor of 10,000 cells |
| A race for seeds drops the cells that its winners rule out, before it sorts more | Sorting had been a fifth of the scouts on one host's logs |

The aim was to read no cell again for any slab. That needs dense sums for all destinations, which is 2 GB on a member of the full-size stream, or a spool of the cold cells, which is 3 bytes a cell. Neither fits the memory, so slabs remain.
The strong destinations are few, 2,500 of a million at 63M cells. So only the passes that solve *every* destination have slabs: one in a load, and one or two more with a lift.

## Fewer sweeps for a window that slides

The expiry of a whole hour of an 8-hour window by subtraction was [taken back](bugs/K8.md#back-to-the-level-of-070), and a refresh of up to 20M cells solves the hosts again.

A calm refresh gained 0.00001 to 0.001 of the energy, where the allowance is 0.006. So a plain tensor from which bins expire is now swept when a third of it has been replaced, and an hour of an 8-hour window may expire by subtraction.
That takes 35 ns for each cell of the tensor, against 300 to 400 for the full refresh at 15M cells, and the fits agreed to 0.00013.

| `--seed 7303 --hours 17 --retain-bins 8 --entries 51000000` | Expiries with no sweep | Rows that lagged after one |
|---|---|---|
| As it was | None | |
| **The limits doubled** | 1 of the first 5 | Too few to call for a solve of the hosts |
| Also if a component loses up to 60% of itself, and not a third | 5 of 10 | 751 of 61,359 sources and 95 of 734 destinations, until the hosts were solved |

The last row is cheaper, but it breaks the promise about rows for a while, so it was not kept. Subtraction is one Jacobi step, and a component that loses much needs more. On the standard stream some service is nearly always ending, so an 8-hour window gains little.
A tensor that only grows keeps the old limit. Its gate closes at a growth of one half, and a cold start needs that room for its refresh.

## Threads

Timers on 32 quiet cores showed a cold start's refreshes at 3.3 to 4.4 s, with 4.3 cores busy. The search took as long as on one thread. Profiles showed four causes.

| Cause | Change |
|---|---|
| Each MTTKRP of the sources decoded 4,096 single cells on one thread, to cut its ranges. That was 30% of the serial time | It reads the blocks' headers, and takes fewer ranges where runs are short |
| A core's passes posted most cells between 32 lanes | Eight or more lanes with whole copies, or one thread for a small tensor |
| Tries run side by side, but their kernels still divided the work for 32 threads, and took 1.6 to 2 times as long | `threads_at_hand()` |
| A core was one run, so raking, merging, sampling and the sieve of fibres had one thread | Four runs, and raking by slots |

The first two took three refreshes on 32 threads from 17.2, 7.8 and 11.7 s of processor time to 14.1, 5.2 and 8.3.
**But on the 32 quiet cores no stage became quicker.** So those were not what the wall time waits for.

| `bench --nodes 1 --seed 570113 --preload 10M --rate 1M --seconds 25`, three runs | Before these four | After | Target |
|---|---|---|---|
| Freshness p99, s | 7.0, 3.2, 8.4 | 9.5, 6.5, 5.5 | 2 |
| `ingest` of one host's 72 hours until published, s | 4.7, 4.3, 4.2 | 4.9, 3.9, 3.9 | 3 |
| Busy cores | 4.3 | 4.7 | |

The second build also had other changes to the pace and the rounds.
In `fit_study` on five cores they did help. Five threads took an inventory from 0.47 s to 0.22, where the old build had 0.60 and 0.64. A lift fell from 0.98 s to 0.41, about as it had before.

## A wrong fit, and a wrong guess about it

With the new order of modes, the scene of a perfect hour that trickles in reported 0.9962 for 0.9891. We guessed that the gate leaves too much room near a fit of 1, and halving that changed no digit.
Looks had measured the true fit all along. Their reading counted only if it was surer than the books, and the books had no doubt at all. It now also counts if it contradicts them by four standard errors.

## The steady cost

Both builds ran side by side, on one thread, before and after all of these changes. The figures are nanoseconds an entry, and the aim is 250.

| `fit_study --checks 0` | Probes | Looks | Expiries | Full refreshes | All |
|---|---|---|---|---|---|
| 30M cells that grow, before: `--seed 7431 --entries 50000000 --preload 35000000 --batch-entries 100000` | 260 | 130 | | 970 | 1,360 |
| Now | 250 | 120 | | 810 | 1,180 |
| A window of 74M, before: `--seal --seed 7411 --hours 13 --retain-bins 8 --entries 195000000 --preload 119000000 --batch-entries 300000` | 80 | 40 | 0 | 740 | 860 |
| Now | 90 | 60 | 70 | 510 | 730 |

The first refresh of that window, of 84M cells, fell from 30 passes and 539 ns a cell to 14 and 293. Both runs had a peak of 1.40 GB.

## The 2%

All seeds were new. The first row ran before the changes for threads.

| Trial | Versions | Reference | Worst |
|---|---|---|---|
| `bench/large_fit.py`, signed, seeds 930101 to 930106 | 74 | NumPy | 0.9952 |
| The same, nonnegative, seeds 930201 to 930204 | 50 | NumPy | 0.9976 |
| `bench/pinned_fit.py`, standard, over 2M cells | 5 | `verify` with 25 sweeps, and random starts for one | 0.997 |
| A 24-hour window of the standard stream at 3.5M cells, with 15 of its expiries by subtraction | 10 | The seeded refit, and 10 sweeps | 0.997 |
| The same of `drift`, which is too poor a fit for that | 10 | The same | 0.993 |

In the fourth row all measured rows were within 10%, and the reported fit within 0.0009.

## Weighed and not built

| Idea | Why not |
|---|---|
| One fused pass | By the profile, reading and sifting are about 10 ns of a pass's 15, so it could save 20 of a calm refresh's 90 ns a cell. But a source's cells lie in every file and run, and on several members, and the fit would no longer be exact |
| Search the core first, and sweep only the winner | It saves three passes of nine in a refresh that lifts. But the lift could then not be compared with the model's exact fit |
| Hand a look's winner to the refresh | The scouts are an eighth of the refresh that follows, which has newer cells |
| Give tries to other members | A refresh after the first has three at most |

## What stands in the way

1. **Threads do not shorten a refresh.** On 32 quiet cores a sweep of 20M cells takes 0.45 to 0.75 s, about what one thread needs, and the core, the scouts and the inventory take 0.3 to 1 s each. Tries do run side by side at full speed, so the helpers wake. Page faults of fresh matrices and posting are suspects, and neither was measured. [The causes were others](threads-of-a-refresh.md).
2. **A cold start's long waits are a failed check and then two searches in a row.** The one that is under way was frozen before the pattern came. The next takes 3.3 s or more, and no stage is a third of that.
3. **A calm refresh takes 70 to 135 ns a cell, and an 8-hour window needs one in most hours.** Its three passes and its labels are the rest of the way to 250, so that needs the fused pass, or a subtraction that is right for a component which is ending.
4. **A team exchanges all keys three or four times in a refresh,** once for each `Layout`. Each took 0.65 s of 19 where a member had a label for every few cells.
5. **Low ranks and raw counts still get a full refresh for nearly every batch,** and an inventory is still about half of a look. Neither was touched.
6. **`cp/search` has 5,615 lines.** These changes made no move needless.
