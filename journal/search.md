# The search, where there is no gap in rank

Since 0.8.0, [the search is on a core](search-on-a-core.md). Before that, its random starts and rebuilds gave way to [escapes](escapes.md). [The first search](refresh.md) was tuned on streams of a few dozen campaigns that share no cell. This entry is about what broke
it, and what replaced it. Figures are from a 32-core AMD EPYC virtual machine that was two times oversubscribed, so costs are rough.

## The problem

On 400 overlapping communities beside three scanners that move to new ports each hour, 11 versions in a row slid to 0.970 of
continued ALS. The seeded refit was not part of the promise, and versions had been seen at 0.963 to 0.976 of it. Above 250,000 cells there were no random starts.

Small batches hid most of this, because the search then accumulates over hundreds of refreshes. The same slow scan in four batches of a
million gave 0.865 of the seeded refit. So the tests below use large batches, and are harsher than calm running.

Refits are too slow to tune by. Instead each variant replayed the same streams, and each version was compared with the best fit that
*any* run or refit had reached on those cells. That costs nothing, and covers every version. Each figure is one seed, and
differences under about 0.003 are noise.

A trace of the scouts' finds beside the weakest components showed three separate faults, and a study on a cluster a fourth.

## 1. Every seed fell on the scan

Half of the seeds went by the worst fiber through a cell. Each hour of a slow scan is a long fiber worth about as much as the
weakest component, and there are a hundred of them. The scouts found a dozen each time, and none of the communities that were worth two to four times as much.
A seed drawn by its own residual hits such a community about once in seventy draws.

In a block of rank 1, the product of what is missed at a cell's source and at its destination grows with the block's energy. A scan has almost nothing at one end,
if the sums are taken for each port. So most seeds now go by that product, with one seed for each host.

| Step, each on top of the last | Mean over eight streams of the worst version | us an entry |
|---|---|---|
| The old seeds, with the new rule for stopping | 0.974 | 2.6 |
| Half of the seeds by host | 0.981 | 2.4 |
| The product squared | 0.986 | 2.7 |
| 32 scouts for 16, and the two changes below | 0.990 | 3.0 |
| A sample of 150,000 cells for 50,000 | 0.993 | 3.6 |
| For scale: 48 scouts and six idle contests, with the seeds of the second row | 0.996 | 11.1 |

The sample mattered more than was expected. In 50,000 cells a community near the margin has about one cell for each client, so the product was mostly noise.
It is now 200,000. Twice the scouts cost only a quarter more, since a pass is mostly decoding.

Two ideas gained less than was hoped. Keeping away from the hosts that earlier contests of the same refresh had tried left the mean at 0.990: it
took two streams up by 0.003 and 0.004, and one down by 0.002. A draw among the newest hours took the drifting stream from 0.981 to 0.988, and the mean from 0.991 to 0.990.
Both stay, since they cost almost nothing, but neither is proven.

Remembering the best losers' seeds for the next refresh was not built. A miniature leaves out seven light labels in eight, so in a large tensor most such seeds would be dead.

## 2. One idle contest ended the search

With hundreds of near ties, a contest that gains nothing says little. Earlier refreshes have searched the old cells, though. So the number of idle contests that
end a search is one, and another for each tenth of the energy that is new, up to four. In calm running that is one, as before. After the first, a contest sweeps only if its scouts promise a gain.

## 3. A pattern split in two

At rank 8 a version stayed at 0.968 of the seeded refit for the whole stream. One service had two components, of 10.0% and 7.6% of the energy, where the refit's one had 15.7%.
They had the same port and the same hours, so together they were a matrix of rank 2, and ALS may split such a matrix in any way. Neither could stand in for the other by a change in
one mode, so giving one up seemed to lose 4.3% where it lost about 2%. Pruning now also tries to merge two components that are alike in all modes but two, by rank-1 ALS on their 2 x 2 Gram matrices.

## 4. The miniature was too coarse

With those three mended, versions pinned on a cluster held 0.992 or more on generated streams below a million cells, but slid to 0.983 above two million, where scouts read a miniature.
A community there has some twenty servers, and one light label in eight leaves too few of them. The incumbent's own components were judged by the same sample, though their norms are known exactly.

| Worst version, up to 3.7 million cells | Drift | Slow scan |
|---|---|---|
| One light label in eight, which keeps 20% of the cells | 0.984 | 0.988 |
| With the incumbent's exact norms | 0.987 | 0.990 |
| And four times the heavy labels: 45% | 0.989 | 0.992 |
| **Exact norms, and one in three: 36%** | 0.992 | 0.995 |
| No miniature | 0.998 | 0.989 |

All cost the same at that size, within noise. The share now falls from a third to an eighth between 6 and 26 million cells. That rule is reasoned from how communities grow, and was measured only at its low end.

## What failed: searching in the wide model

The incumbent and all its scouts' finds form a wide model, and ALS against that needs only Gram matrices. So long runs and random starts there would cost the same at any size.
It was built, and not committed. Random starts ended 3 to 26 allowances behind plain pruning in the traces, even on the logs where they win by 8% on the real cells.
The long runs promised gains that the sweep did not deliver: 0.72 of an allowance against 0.12. An incumbent at an optimum has no gradient against the whole residual, but it has
one against the part that the scouts found, and follows it. That is why only finds that rival the weakest component may join.

## Why random starts win on real logs

On 16 hours of one honeypot, a random start reached 0.354 and every seeded search 0.328. In the winner, 31 components had the same strongest source, with up to 31 times the tensor's energy each.
When more components share a port than there are hours, their port-by-hour terms are dependent. ALS then cancels them in one source's row, and what is left over fits that source's whole slice for free.
No scout leads there, and ALS takes hundreds of sweeps to. To see whether it survives in a large tensor, `wide-logs` repeats the logs at many sites, like a network telescope. It does.

There were two searches, one for small tensors and one for large. Now there is one, with a budget: a fixed amount of work, times a bonus for a new tensor that fits poorly.
Each move is made if the budget pays for it. A model whose components cancel is *tangled*, and got 200 sweeps for each time that its tensor is all new, up to 50 times the fixed work.

| Worst version, at 50,000 to 760,000 cells in batches of 100,000 or 150,000 | Two searches | One, with ten times the work if tangled | **One, by growth** |
|---|---|---|---|
| One host at many sites, rank 32 | 0.937 | 0.983 | 0.974 |
| The same, binary | 0.960 | 0.986 | 0.987 |
| The same, rank 16 | 0.955 | 0.993 | 0.985 |
| Three hosts at many sites | 0.966 | 0.980 | 0.980 |
| Three hosts over many days | 0.952 | 0.990 | 0.991 |
| us an entry, for the first row | 8 | 52 | 17 |

The flat bonus (494b8af) was the first choice, and fits best. But on a cluster it made every refresh of real logs take up to 6 s on the busy machine, however little was new.

That left a hole, which a last check found. The same logs in *one* batch, of 512,000 cells, had 0.903 of a random start, and 0.68 on binary values. The contests had used up the budget, and a model is not
tangled until a random start has won. The sign that comes first is that most components share a host: the mean squared cosine of one host mode's columns was 0.1 to 0.9 on the logs, and under 0.01 on the standard stream.
Such a *crowded* model gets a random start for each fifth of its energy that is new, up to 500 times the fixed work, or about 15 million cells. Those two loads now have 1.009 and 1.000, for some 20 s of one core.

On a cluster that fed itself: the backlog that built up during one start was a fifth of the tensor, and called for the next. Real logs at 6 million cells ran at 28,000 entries a second a core, with a p99 of 26 s. So over half of the energy must now be new.
That gave 183,000 and 2.4 s, on a busy machine. On four tensors of real logs that grew in five equal batches, every version had the same fit as before, and at least 0.993 of the best refit with one random start.

Tangled models now get 500 sweeps, not 200. On the first row's last version, over four seeds, that took the ratio to the best refit from 0.971-0.995 to 0.979-1.006, for a third more time. So that case is still marginal.
On a cluster, one run of `wide-logs` had three versions at 0.975 to 0.979 of the seeded refit before these two changes, and none below 0.995 after. Another seed then had one at 0.9798.
There the seeded refit itself varies by several percent from one version to the next. More work on tangled models is the known remedy, and freshness is its price.

## Rebuilding a crowded model

A larger study then had a version of `wide-logs` at 0.972 of the seeded refit. Only small tensors got a challenger built from nothing. And on these logs such a
challenger looks poor until it has had many sweeps. So a crowded model of up to 2 million cells now gets one for each seventh of its energy that is new.

| `wide-logs` above 250,000 cells, on a cluster | Versions | Worst | Below 0.98 | Below 0.99 |
|---|---|---|---|---|
| Before | 360 | 0.971 | 5 | 89 |
| With the challenger, and up to 100 sweeps for it | 360 | 0.979 | 2 | 21 |
| **And up to 100 more for the winner** | 720 | 0.976 | 1 | 29 |

The first two rows have the same 30 seeds, and the last has those and 30 more. The two misses of the second row were against continued ALS: a model that had just won was still
creeping upward. This costs some 260 sweeps each time, so a backlog of such logs loads more slowly than in 0.3.0. We chose the fit.
The one miss that is left is against a lucky seeded refit, so the promise is still not kept on these logs every time.

## The references

An independent ALS had beaten the random starts of `verify` by 18%, by solving the modes in another order. Neither order is the better. The best of eight starts:

| Real logs | Time first | By number |
|---|---|---|
| One host, rank 16 | 0.1624 | 0.1613 |
| One host, rank 32 | 0.2049 | 0.2113 |
| Three hosts, rank 16 | 0.1830 | 0.1795 |
| Three hosts, rank 32 | 0.2183 | 0.2281 |

So each of the five starts runs in both orders, and the product's own take turns. A second fault turned up in a test: with far more components than the data need, ALS in floats
diverged, and the random starts reported 0. It now takes a real ridge once a sweep loses fit.

## Scale

A scout started as a cell of value 1, and energies below 1e-30 counted as zero. So counts near 1e-18 got no component, and `verify` passed, because a refit that also found nothing was "matched".
Scouts and random starts now begin at the tensor's scale, spread evenly over the modes, and `verify` fails if no refit explains anything. An MTTKRP in floats is then about
the 7/4 power of a value, which ends the range near 1e-20. Going further would take a scale in the kernels, so a batch with a count below 1e-18 is refused.

## What it costs

On the standard stream up to 28 million cells (`--entries 40000000 --hours 8 --batch-entries 200000 --checks 0 --seed 7`, both builds side by side), full refreshes took 3.37 us an entry
before and 3.27 after, and probes 0.25 and 0.29. The extra work follows growth, so it falls on young tensors and bulk loads. There, below 2.5 million cells, refreshes cost two to three times what they did, and up to six times on real logs.

## The search in 0.6.0

### Full refreshes

A *scout* is a rank-1 fit to the residual, started from a badly explained cell. Those cells are drawn in several ways, so that no one kind of pattern takes all the scouts.
In a *contest* the scouts widen the model, which is pruned back to rank R and swept. The result replaces the model only if its exact fit is better. Contests go on until they gain little.
The changes that came meanwhile are then applied as one round.

A component that resembles one of the previous version keeps its id and its signs. Others get new ids, which are never reused. After more than one node has failed, components may get new ids although they resemble the old.
There are fewer than R components only if the data need no more, or as [the limits](../docs/model.md#limits) say.

When the stream stops, one full refresh does all that was put off, so an idle cluster's last version is exact. The pause must last 2 s, three times the last full refresh, and a second for each
10 million cells of a node. A trickle that never pauses gets that refresh after five times as long.
From 100,000 cells on, changes that are under 0.5% of the tensor and too small for a component wait 10 minutes for it, so that a small batch costs little traffic.

### Escapes

Contests change a few components at a time, so they cannot leave every local optimum. These moves can. Each earns tries as the tensor changes, and gets more after a load or a large gain.
A small tensor gets still more, since every refresh may spend about 0.1 s, or a few seconds after a load.

| Move | Finds | Kind of factors |
|---|---|---|
| Split a component into early and late hours | Communities whose members drift | Both |
| Join the model with a random start, and prune | Components that gain only together | Both |
| Cut half of the components in two, and prune | Broad patterns that several narrow ones fit better | Nonnegative |
| Grow the weakest components anew | Narrow patterns that one broad one fits nearly as well | Nonnegative |
| Let two components cancel, to hold a third pattern | Scans that cross in one cell | Signed |
| Let many like components cancel | A port scan among the attacks on one host | Signed |

A signed model lets a pair cancel only if the promise needs that, and parts the pair again once the third pattern is gone.

### The core

From 2 million cells on, a full refresh works on the *core*: the hosts whose rows are strong. So its memory follows those hosts. The other rows together hold under 0.02% of the energy.
They are solved against the core, and one that comes out strong joins it. Their part of the fit is estimated, so an "exact" fit may be off by about 0.0001.

### Expiry

In a large, steady tensor, bins with up to 7% of the energy expire with no full refresh: their MTTKRP is subtracted from the rows. So a 24-hour window needs one about every fourth hour.
Until then a host that is left with no cell keeps a row of about zero. Any other expiry takes a full refresh.

### Limits

- CP has many local optima and the search is randomised, so the promise is measured, not proved. It is for the whole tensor, and for no single hour.
- The gate's bound assumes that no refit predicts far more than a changed cell holds. In a new cell, the limit is the tensor's root mean square, or a pattern that scouts saw.
- The gate does not tell usual traffic from a campaign. So a version that adds over about 0.2% to the tensor waits for a probe.
- A campaign gets a component only once it outweighs the weakest one. In a large tensor that takes a few tenths of a percent of all the energy. [Findings](../docs/findings.md) do not depend on that.
- Where cancelling gains more than the allowance, a signed model uses it, since a refit would. A campaign that crosses two strong services may then have no component of its own.
- Between full refreshes a few hosts' rows lag. Of the sources, and of the destinations, whose least-squares row has an energy of 0.01 or more, about 99% were within 10% of it at the worst check of `fit_study --measure-rows`, and 97% on `many-campaigns`.
- The estimated fit is within 0.005 by calibration. Over streams chosen to strain it, the worst error was 0.0035.
- A pattern that overlaps another gets no component if it has under 3e-7 of that one's energy, as beside a huge raw count.
- A miniature may miss patterns that each have under 1/64,000 of the energy. Together those can be 2% of a fit below about 0.013 at rank 32, or 0.05 at rank 128.
- Small blocks with only two to four times the energy of thousands of strays may be missed. The seeded refit misses them too.
- A version between two escapes may lack components that gain only together. A tensor with a miniature gets neither of the nonnegative moves.
- There are no escapes if six copies of the core exceed 40% of the memory limit, or if most cells have a strong row of their own, as in a flood of spoofed sources.
- Rows are floats. The fit is the same at any scale of [the counts that a batch may hold](../docs/batches.md). Once the tensor's norm reaches 1e18, each version takes a full refresh.
