# Refreshes

Figures come from `fit_study`, as worst / median ratios of fit, on a busy 32-core AMD EPYC virtual
machine. Today's results are in [the model](../docs/model.md), and later changes in [the search](search.md) and [looks](looks.md).

## The problem

Rounds cannot start a component. In a Python study they fell to 0.24-0.63 of a good refit, and warm
ALS sweeps only raised that to 0.31-0.85. Scouts, rank-1 fits to the residual that widen the model
before it is pruned, brought the median near 1. But the worst checks were 0.91-0.99, and rereading the
cells at every 2% of growth cost some 13 us an entry, against a budget of 2.

## Blends trapped the search

The first version pruned by the energy lost when the others' *weights* are solved again. On a planted
stream it sat at 0.90 of the seeded refit for dozens of refreshes. The first guess was that scouts
missed something. Traces showed that they found patterns of 1.5% of the energy, and that the weakest
component seemed to hold 1.9%, where the refit's held 1%. Several components were blends of a strong
pattern and a faint one, so each looked strong. Dropping one and solving a whole *mode* again exposes
the faint one, and still needs only Gram matrices (3f7102c). With that, and a challenger built from
nothing while the tensor is small, the stream went to 0.990 / 1.000.

## Components that cancel

ALS can fit an extra pattern with large components that nearly cancel. They are useless to a reader.
A ridge on just the cancelling components removes them. *Inflation* is the sum of the components'
energies over the model's:

| Price of cancelled energy | Generator: against ALS | Inflation | Real logs, rank 32: against ALS | Inflation |
|---|---|---|---|---|
| 0 | 0.992 / 0.999 | 1.3 | 0.987 / 0.989 | 13 |
| 0.01 | 0.992 / 0.999 | 1.0 | 0.971 / 0.979 | 2.2 |
| 0.1 | | | 0.931 / 0.963 | 1.0 |

On real logs at rank 32, random-start ALS gains up to 7% by cancelling, so a clean model breaks the
promise. The charge is therefore capped at a quarter of the gate's allowance. Models are clean where
that is nearly free, and cancel where a refit would.

## Small tensors

A small tensor gets a fixed amount of free work: more contests, ALS with momentum, a challenger from
nothing, and random starts. Momentum took the median on real logs from 0.989 to 0.998. A random start
must win clearly, because within one hour the best model is often not unique, and random starts blend
patterns that scouts keep apart.

Streaming in small batches hid a weakness: the search accumulated over many refreshes. The same logs in
five batches gave 0.92. Giving every new tensor 25 times the work mended that (0.996), but held up
the generator's first versions by up to 4.6 s. Only tensors that fit poorly, or have few cells for a
high rank, get it.

## Large tensors

Kernels turned out to be cheap, and rows dear: passes over dense rows and their page faults were most
of a refresh. So a large tensor's contest never builds the wide model, sweeps once and in place, and
has no challenger unless a scout rivals the weakest component. One sweep of scouts saved little
and missed more than a sweep and a half (0.977 against 0.989 at worst).

Keeping spare components between refreshes was considered and not built. The Python study fell to 0.66
with them, and they need a second set of rows to store and move. Probes ([the gate](gate.md)) keep a
few numbers instead, and the model only changes when all cells have confirmed it.

Raw counts were the hardest case. Their heavy tails draw seeds to single cells, and ALS converges
slowly on them, so one sweep left up to 2.5% to gain. They get twice the scouts and extra sweeps.

## Scouts read a miniature

At a billion nonzeros a full refresh took 33 to 73 s, and overran the gate ([one machine](one-machine.md)). A trace at
170 million counted, for each contest, six passes for the scouts, one to measure the incumbent and three for the sweep.
The scouts were half of the time, and half of the refreshes ran a second contest, which gained 0.1 to 0.2 of the allowance.
The first gained 0.4 to 0.7, nearly all of it in the open hour.

| Option | Verdict |
|---|---|
| Scout a random share of the *cells* | Not built. A thinned block is no longer rank-1, and its energy falls with the square of the share |
| Scout only recent cells | Not built. When an hour ends, its components are free for old patterns, which those scouts cannot see |
| Let the model stand for settled bins, and sweep all cells rarely | Not built. The rare sweep would still overrun, unless it became a second background job |
| **Scout a random share of the *labels*** | A sub-block of a rank-1 block is rank-1, and weights keep its energy. It needs no state, so it also serves a recovery |

The scouts' rows cover only the sampled labels, and weighted they stand for all. The sweep starts with the sources, and so
fills in each mode before the next one needs it. The incumbent's exact fit comes from solving its time mode first.

Cheap scouts changed the best shape of a contest. Mean fit after one refresh of a saved state, over six seeds:

| Scouts | 13.8M cells, from 0.4551 | 7.4M cells, from 0.4916 |
|---|---|---|
| 16 on all cells, and contests repeated | 0.4594 | 0.4947 |
| 16 on the miniature, one contest | 0.4594 | 0.4954 |
| **32 on the miniature, one contest** | 0.4600 | 0.4960 |
| 64 | 0.4601 | 0.4962 |

So a second contest is now rare, and sweeps only if its scouts promise a gain. In a bulk load every refresh used to end with
a contest that gained nothing.

**Seeds were worse on a cluster.** On 32 members the old refresh took the first state only to 0.4566. The fibers that show
an open hour run along the sources, and no member has enough of one. A quarter of the seeds now go to the time bins that
fit worst. That took 32 members from 0.4587 to 0.4599, and one from 0.4599 to 0.4603.

## Measuring the incumbent

That pass is a sixth of a refresh at a billion cells. In 66 refreshes of one stream we ran the contest both with and without solving
the time mode first. The gains were alike: 0.38 and 0.37 of the allowance in the last 26, where a plain sweep gained 0.10.
So when the fit's uncertainty is slight, the estimate stands in, and the pass is made only if the challenger's lead is within twice the
uncertainty. The challenger's own fit is always exact. This departs from the rule that both are, by no more than the estimate can err.

The margin was at first the uncertainty itself. A review measured the incumbent anyway, on seven streams of 30M entries (seeds 601
to 607, `--batch-entries 100000 --lag-rounds 3`). Of 558 full refreshes, 71 held a contest on the estimate. It overstated the lead by up to 1.33 times
the uncertainty, and was off by 0.0005 of fit at most. None of the 51 challengers that won unmeasured was worse, but one led by only
0.00004. With the margin doubled (d3f8bb7), 32 would have won unmeasured, all by 0.00012 or more.

Skipping the challenger when the scouts promise little would also spare the second sweep that follows a lost contest.
It was rejected: one challenger that promised nothing gained 0.2.

## Noise sits out the sweep

At 170 million cells, 45% of them had a source whose row was *faint*: not zero, but all such rows together held 0.0003 of the
allowance. Zeroing them would take the row from a new client of a large service. So they are solved, set aside while the
other modes are, and put back. Runs are sorted by source, so their blocks go unread. The fit was the same to five digits.

On a cluster a refresh cost by labels and not by cells. Each member kept a dense row for every destination that it named,
which would be 2 GB at 30 billion nonzeros, and faint rows were most of the traffic. Copies now hold only nonzero rows, and
partial sums only those that a nonzero source reaches: 17% and 42% of the labels early in a stream of 48 billion entries.
Very faint partial sums are not sent. Every key still travels once in each full refresh, and is now a third of its bytes.

Both builds refreshed the same saved states, side by side on a busy machine:

| One full refresh | Before | After |
|---|---|---|
| 170M cells, one thread: ns a cell, four seeds | 91-103 | 25-26 |
| The fit that it reached, from 0.4510 | 0.4561 | 0.4563 |
| 14M cells, 32 members: MB sent, with keys now packed as well | 271-289 | 99-113 |
| A whole stream of 20M entries in rounds of 100,000: us an entry | 1.84 | 1.57 |

The last row gains little, because a million rows cost more than so few cells do. On four streams of 12M entries, 96
versions had 0.998 to 1.018 of the old build's exact fit. At 1.1 billion nonzeros, with 400 readers, p99 freshness fell from
40.7 s to 2.3 s. Exports were also made to yield in between, so not all of that is the refresh's.

On 30 machines and a stream with 17 million destinations, sharing the destinations' nonzero rows is still over half of a refresh.
A sweep that began with that mode would spare two of its three shares. It was not tried.

## Expiry

Publishing waited for a full refresh whenever cells expired. Subtracting the expired bin from the summary would give the fit,
but no useful bound on what a refit gains when half of a scan expires. So the refresh still runs, on a frozen share that
it trims itself, while versions go on with the old window. The live share then takes over the runs that it rewrote. With
`tidecp bench --nodes 1 --preload 50M --rate 500k --seconds 20 -- --retain-hours 19` on 8 busy cores, p99 freshness went from
2.4 s to 0.56 s, in one run each.

## The newest hour

The newest hour's own fit was meant to be within 0.05 of a refit's, and was up to 0.23 below. That aim has been dropped, for the reasons here. Through the last hour of
a standard stream (`--entries 1000000 --batch-entries 4000 --seed 431`), against ALS continued from each version:

| Batches of the hour | 1 | 3 | 5 | 7 | 9 | All 11 |
|---|---|---|---|---|---|---|
| The version's fit of that hour | 0.02 | 0.11 | 0.20 | 0.30 | 0.40 | 0.56 |
| The refit's | 0.02 | 0.30 | 0.41 | 0.46 | 0.51 | 0.56 |

So it is not noise from a handful of cells: the gap is least when there are fewest. Nor is the time row behind: in
40 checks, solving it exactly gained at most 0.008. The refit's lead takes it 9 to 34 sweeps, and is gone when the
hour is complete, which points to components spent on the cells that happen to have come. It is worth at most
about 1% of the whole fit, and refits disagree about it: the seeded and the promised one are up to 0.14 apart
on generated streams, and 0.42 on real logs.

| Refreshes | Gap in 24 checks, worst / median | Full refreshes, us an entry |
|---|---|---|
| **As they are** | 0.205 / 0.013 | 9.1 |
| Four more sweeps each | 0.208 / 0.013 | 11.2 |
| Due at a third of the growth | 0.204 / 0.011 | 11.7 |

Neither helps. Keeping up would take ALS run to convergence several times an hour, for components that are
useless once the hour ends, so the gap stays.
