# Why random starts won, and one move in their place

[The search](search.md) still broke the fit promise on real logs: one pinned version had 0.943 of a random start, and another 0.976 of the seeded refit. Its remedy had been more of the
same, which was up to 500 full sweeps of random starts and 260 for each rebuild, with limits at 2 and 15 million cells. That made real logs slower than in 0.3.0 and still missed.

Figures are from virtual machines of 8 AMD EPYC cores, at rank 32 on log1p values. The logs are those of `bench/fit_streams.py`, made from one host's capture or from three hosts'.

## The method

Refits are too slow to tune by, so they were computed once: all ten random starts and up to three seeded refits, at six sizes of six streams of 1.5 million entries and at three sizes of
four streams of 5.5 million. Each variant then replayed the streams, and was compared with the best refit at those points. That is harsher than the promise, which has one seeded refit.

Before any tuning, the winners and the losers were printed side by side: for each component its energy, its share after cancelling, and its two strongest labels in each mode.
That took two minutes, and showed three unrelated faults. It should have been done much earlier.

## 1. A scan rides on components that cancel

In the winner on one host's logs, 26 of the 32 components had the same source, a port scanner, with up to 400 times the model's energy each. Net of cancelling, they were the ordinary attacks
on ports 22 and 80, one for each hour or two. Their time columns were linearly dependent, the scanner's row was that dependency many times over, and the faint entries of their port columns
were the scanner's ports. So the scanner's 6,535 units of energy cost one component of 1,040.

That can be built on purpose. Add a large row to one label, on the components that are alike in the other modes, and solve time first: least squares then ties the time columns at the least cost.

| Fit | Seeded refit | Best of ten random starts, up to 300 sweeps each | A ride on the seeded model, 11 sweeps |
|---|---|---|---|
| Three hosts, 355,000 cells | 0.1776 | 0.1809 | 0.1825 |
| One host over many days, 207,000 cells | 0.1581 | 0.1576 | 0.1601 |
| One host at many sites, 194,000 cells | 0.1314 | | 0.1371 |

Only time was any use as the mode that is tied. Rides that tied sources, destinations or ports gained nothing on three tensors.

**What failed: a ride with no rider.** Tying the time columns by their Gram matrices alone would need no label, and ALS might pick the best rider by itself. On the many-sites tensors it did in 5 of 40 tries,
after some 20 sweeps. Otherwise it undid the tie. This was not committed.

**The way back matters as much.** A ride that pays at 40 hours no longer pays at 70, when other patterns have outgrown the family's members. But each member still looks strong, since the others need it
to cancel. That was the miss against the seeded refit. ALS against the model itself with a heavy ridge unties it from the Gram matrices alone, and contests then replace the weak members.

## 2. No seed fell on a scan of many ports on many hosts

On three hosts' logs the best random start did not cancel at all. It simply had 20 components for one scanner, one for each hour and host, of 2,500 units each, where the seeded model kept some of 1,000.
Such a block has short fibers, and nothing at the far end for the draw by hosts. The draw by fiber now counts a block whole: the product of two fibers, but no more than its source did in that bin.

| Seeded model after 3, 5 and 10 contests, at 978,000 cells | | | |
|---|---|---|---|
| By the worst fiber | 0.0937 | 0.0987 | 0.1078 |
| By the product of two | 0.1007 | 0.1042 | 0.1120 |
| **And no more than the source's bin** | 0.1107 | 0.1136 | 0.1146 |

The best random start had 0.1146. The seeded refit of the promise uses the same seeds, so it became up to 4% harder to match.

Seeds will always miss some shape. A random start of only four sweeps has the broad patterns already, though it is 10-30% behind as a whole. So it is *crossed* with the model: joined, swept and pruned.

| One move on a seeded model of 0.1050, with the old seeds | Fit |
|---|---|
| 32 random columns beside the model, and 8 sweeps of the wide one | 0.1115 |
| A random start of 4 sweeps, time first, crossed | 0.1089 |
| **The same, with mode 0 first** | 0.1145 |

Crossing is still needed with the new seeds. A bulk load of three hosts over many days stopped at 0.1071, and one crossing took it to 0.1121.

## 3. The miniature made lone beacons look huge

Above 2 million cells, looks reported finds of up to 16 times the weakest component, and the sweep that followed gained nothing. The weakest component of these logs has 0.05% of the energy, which is one beacon.
If its three labels are light and happen to be kept, it counts for the product of their weights. A find is there only because its labels were kept, so they say nothing about the others. Each column now loses its variance over its mean,
which leaves a lone label with weight 1 and costs a column of many labels nothing. On 4 million entries that took the full refreshes from 22 to 15, and a bulk load's fit from 0.0902 to 0.0914.

## The rule

| Worst ratio to the best refit, at 18 points each | One host | Three hosts |
|---|---|---|
| The old search, with 72-126 s of refreshes for 1.5 million entries | 0.995 | 0.974 |
| Contests alone, 40-54 s | 0.968 | 0.980 |
| Crossing, six times for each time that the tensor is all new | 0.972 | 0.988 |
| Untangling, then crossing | 0.989 | 0.990 |
| Untangling, then a ride | 0.991 | 0.990 |
| From here on, the new seeds in the search and in the refits: untangling, then crossing | 0.985 | 0.979 |
| Untangling, then a ride, with one in three crossed, at random times | 0.989 | 0.983 |
| **The same at even marks, six a doubling, one in four crossed, and more from free work** | 0.994 | 0.994 |

Crossing alone is the more general move, but whether it lands on the right ride is luck. The worst points of the row before the last came after 30% of growth with no escape, which is why they now fall at marks.
The old search had 0.985 and 0.998 on the longer streams, and the last row 0.989 and 0.999.

A sample of bounded size for the search was the first plan, and was dropped on paper. Every site of these logs is a heavy label, and the weakest components are single beacons, so any sample that is much smaller distorts them, as in 3.

A smaller ridge is not the answer to the rest. The refits cancel ten to a hundred times more deeply than the product allows, and gain 0.2% by it.

## What a dense check then found

A study that pins a dozen versions a run can step over a fault that lasts for five batches. One tuning point always had 0.99 of continued ALS, whatever the variant, so every batch around it was checked. There a burst of
579 sources arrives within an hour, and versions fell to 0.970. On a cluster one had 0.963. Escapes had nothing to do with it.

| Step, each on top of the last | Worst ratio to continued ALS around the burst |
|---|---|
| A look may not vouch for a model that holds a ride. A spare member of the family takes the burst for nothing, so the weakest component is the wrong yardstick | 0.970, in one run of four |
| Energy that builds up in repeated cells counts in full toward the gate. The burst was nearly all that arrived, so it had passed for the usual noise. On the standard stream that energy is zero | 0.972, and under 0.98 in two runs of eight |
| **Three seeds of 32 are drawn in the newest time bin.** Half of all looks had missed the burst, at three times the weakest component. Now 24 of 24 find it | 0.995, in eight runs |

My first two guesses were each a real fault, and neither was the main one. Looks at every 1.5% or 0.75% of growth were tried too, on three hosts' logs, and changed nothing.

The drifting stream then had three versions at 0.976 to 0.980 of the seeded refit. What they lacked was no new pattern, but a third component for a large community that had two. A scout cannot show that, because it is fitted
to what the model leaves, and the model has compromised. The seeded refit sweeps its wide model before it prunes. Such a *wide* contest gained up to 0.94 of the allowance where the plain one before it had gained little.
On the standard stream it gained 0 to 0.13, and tripled the hourly refresh. There a component is a smaller share of the fit, so wide contests are only for fits below 0.25.

| `drift` above 2 million cells, pinned on a cluster | Versions | Worst |
|---|---|---|
| No wide contests, four seeds | 48 | 0.976 |
| **One at each mark**, six seeds, among them the two worst of those | 48 | 0.983 |
| One in every full refresh that gains a tenth of the allowance | 40 | 0.985 |

The last is within noise of the second. This stream keeps the thinnest margin of all.

Lowering the gain at which contests stop did not help (worst 0.988 for 0.989, against the best of four variants). One more idle contest gave 0.991 for a third more time, and was not kept.

**A fault of mine:** an escape holds five or six copies of the core's rows. In a flood of spoofed sources that is a row for each cell, and nodes were killed under a memory cap. Such a tensor now gets none.

## What it costs

An escape is 10 to 25 sweeps, where a random start was 100. One in each refresh of a young tensor that is not crowded still made it fall behind, and gained nothing. So there the bonus for new cells is squared. And a crowded
model whose refreshes gain under 5% of the allowance gets none: on logs of many months they never won after the load.

| `bench/workloads.py`, one host's logs: thousand entries a second a core, and p99 in seconds | Many sites | Many months |
|---|---|---|
| 0.3.0 | 72 (1.6) | 111 (0.8) |
| Contests alone, for scale | 82 (3.2) | 155 (1.4) |
| Up to three escapes a refresh, whatever it gains | 56 (17) | 49 (16) |
| One a refresh unless much is new, and only crossings where nothing is gained | 55 (11) | 79 (3.8) |
| None where nothing is gained, and no ride after a crossing that brought one | 60 (9.3) | 106 (0.9) |
| With the fixes from the dense check, in two runs. Beside them 0.3.0 had 73 and 128 | 65 (8.4), 69 (6.8) | 115 (1.0), 84 (3.5) |

At many sites every hour changes the best model, so escapes keep winning and keep being due. They raise the fit from 0.0876 to 0.0924, so 0.3.0 is 5% short of the promise there. A refresh with an escape takes 3 to 5 s on six threads, and the gate
is closed for most of it. Two remedies are measured but not built: a core ten to thirty times coarser makes an escape's sweep 30% cheaper for 0.00002 of fit, and copying out that core's cells first makes it 2.4 times cheaper.
Versions would flow during an escape only if it ran as a job of its own beside the probes.

## The studies, before and after

| Worst pinned version | Before: 1,358 versions, seeds 501-510 | After: 1,149 versions, seeds 901-908, against a stronger seeded refit |
|---|---|---|
| Real logs at many sites | 0.943 | 0.991 |
| Real logs over many months | 0.993 | 0.996 |
| Slow scan | 0.986 | 0.993 |
| Communities | 0.996 | 0.993 |
| Standard | 0.996 | 0.988 |
| Drift | 0.985 | **0.977** |

So the fault has left the real logs, but the promise is still broken once. That version of `drift` (seed 907, 2.33 million cells) was also 0.9% behind continued ALS, as were the two pinned before it. It was not traced.
A full refresh now waits for 17% of growth where it waited for 8.5%, and a look cannot see what a wide contest would gain. Those are the first two things to try.
