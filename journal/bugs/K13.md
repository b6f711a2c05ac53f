# K13

**Found by:** the runs of `bench/findings_accuracy.py`, and the design of surveys.

**Fixed:** [wide scans were undercounted](large_scan_is_undercounted.md), and [a monitor stayed a host scan](monitor_stays_a_host_scan.md).

**In 0.5.0:** 8 of 232 timed scans took 30 to 70 s to appear, at a billion nonzeros on an overloaded machine.

**Cause:** The surveys are not late, but the versions are. A stall puts the stream behind, the cluster takes that for a [backlog](../bulk-load.md), and it puts off the refresh that the next version needs.
We sent the standard stream to one node that keeps 8 hours, on cores that it shared with the generator and other work, and timed scans from their acknowledgement.
Each scan that took over 30 s in the first run below was listed by the first version that covered it. The history, `/v1/findings`, does not wait for a version, and had every scan within 7 s.

**Tried:** to put a refresh off for 10 s at most. Each row is one run.

| Refreshes are put off | Nonzeros, threads | Entries/s offered | Scans over 30 s | Worst in a version | Worst in the history |
|---|---|---|---|---|---|
| As now | 270 million, 5 | 1.5M | 27 of 67 | 132 s | 3 s |
| 10 s at most | 270 million, 5 | 1.5M | 3 of 52 | 39 s | 4 s |
| 10 s at most | 140 million, 1, as a billion on 7 | 360k | 14 of 133 | 42 s | 7 s |

That shortens the wait, and all three runs kept up with the stream to within 3%. But it misses 30 s, since the refresh alone takes most of that. It would also give up the manual's
"refreshes take about a ninth of the time" of a load, and we did not time a load with it. So we did not keep it.

A version with the old model and the new findings would need no refresh. We did not build it: it would list scans that its cells lack, and the ledger takes no version that leaves out an admitted batch.

**Fixed in 0.6.0:** The root measures the pace that the cluster has kept up with, over about a minute, and each attempt hands it to the next (`src/engine/model/stream_pace.h`).
A backlog is the stream's while its entries stay within two minutes of that pace, either way, and no refresh is put off for it. One that brings more is a load. So is one that falls that much further behind, since the cluster cannot keep up otherwise.
We did not go by the rows' times, because a replay and the generator have their own clocks.

One node of two threads took 350,000 entries a second, until its sender was stopped for 90 s. It had 64 million nonzeros in the end. Each row is one run, side by side on a shared machine.

| Build | Worst staleness while it caught up | Caught up after |
|---|---|---|
| 0.5.0 | 6.8 s | 19 s |
| Now | 3.2 s | 37 s |

**Cost:** Catching up takes longer, since the refreshes go on. What is acknowledged appears sooner, and what the sender still holds appears later.

**Wrong guess:** The pace first faded while the sender was stopped. The backlog was then taken for a load late, when it was old enough for a long rest: 36 s of staleness against 20 s on 0.5.0, after a stop of 100 s. Now a lull of up to two minutes counts only with what follows it.

**What is left:** A cluster that has never kept up for 10 s, as after a restart of all nodes, knows no pace. A version still waits for a refresh that closes the gate. We did not repeat the run at a billion nonzeros.

**Tests:** `BacklogAfterAStream` in the simulation, where a version waited for 163 batches without the fix and for 29 with it, and `StreamPaceTest`.
`test_every_scan_is_listed_within_a_minute_at_a_billion_nonzeros` needs `--issues-at-scale`.

## Looks beside a full refresh

A full refresh starts when a look is due, and the gate closed once that look was twice overdue. So versions stopped 2 to 6% of growth into every full refresh, even though looks beside it had cleared the debt.

**Tried and undone:** Such a look put that time off, up to 30% of change since the last sweep, and one started before the gate would close. Two replays with 67 such audits kept 0.995 of a short continued ALS. But a real node was slower. Each row is one run of `tidecp bench --nodes 1 --threads 6 --seed 551907 --preload 10M --entries 35M --rate 300k --seconds 45`, side by side on a busy machine. The second build also had other fixes.

| Build | p50 | p99 | Looks | Cores busy |
|---|---|---|---|---|
| Before | 0.5 s | 3.6 s | 2 | 1.8 |
| With it | 1.3 s | 4.6 s | 16 | 2.5 |

A look with its inventory took over a second, and no probe runs meanwhile. That is longer than the gate's room lasts, and it takes processor time from the sweep. It might pay in a far larger tensor, where a look costs a small part of a sweep. We did not measure one.

**Test:** `Looks.DISABLED_KeepTheGateOpenBesideASweepUntilItIsFarOverdue`, which fails.

## In 0.8.0

Checks run beside refreshes, and a credit has replaced the stream's pace. [The page on the pace](../pace.md) has the figures and what is left. **Test:** `DISABLED_LongRefreshes/Feed`.
