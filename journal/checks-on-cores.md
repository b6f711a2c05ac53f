# Checks on cores

It finishes [the search on a core](search-on-a-core.md), and replaces the miniatures of [probes](open-bin-probes.md) and [looks](looks.md).
Times are processor times on a machine that was two to four times oversubscribed, and each is one run.

## The problem

After the search had moved to a core, probes and looks still used two kinds of miniature, with a third way to choose labels. Their scouts were collective, so a look took hundreds of hops, and a check 1.8 s on [48 machines](where-the-time-goes.md).
Tensors under two million cells, and raw counts, had no miniature, and so paid a full refresh after each 2 to 6% of growth. On the standard stream at 30M cells, checks and refreshes took 1,600 to 1,900 ns an entry.

## The design

| Part | File | What it does |
|---|---|---|
| Plan and verdict | `check` | Chooses between a probe and a look, and keeps the watch |
| Debt | `debt` | The gate's bound, from figures alone |
| Scouts | `inspection` | On the root, with no message |
| Core | `core_labels`, `core_tensor`, `cp/slices` | One draw, for probes, looks, searches and random starts |

A probe's core is of the open time bins. If those are over a third of the tensor, or files are missing, or the model leaves out a decisive pattern, it is of the changes since the last look. A look's is of all cells.
The members send the kept cells and rows to the root, and get its verdict back. Everything in `cp/search` below a core is now for a team of one.

**What is kept up is the slices' energies, and not the core.** Three designs for keeping the cells were weighed, and none was built:

| Design | Why not |
|---|---|
| Fixed labels, with a floor for new ones | At 120M cells a floor of one cell keeps 0.2 of the 4,800 hosts of a pattern that matters. A floor that is high enough is the old miniature, which grows with the tensor |
| Labels join as they become heavy, without their old cells | Within one bin that is no longer a sample of labels, and a pattern of rank 1 does not stay one |
| Scout only the changes | The bound then has a cross term, which [was most of the debt](gate-cost.md#a-tighter-bound) |

A fresh draw needs two passes. The first, for the slices, is now made once for each change. The second only tests bits, and took 5 ms at 30M cells. The root's scouts took 5 ms too.
So a probe still rereads the open bins, at about 1 ns a cell. In return nothing that matters is lost in a failure or a move: the slices are checked against the number of cells, and read again if they are off.

## Raking

A service of 0.4% of the energy keeps about 20 of its clients, so its energy in a core was off by a fifth. That is why a core needed a pool of patterns, lifted by a sweep of its own, and why leads were often false.
But the draw knows each kept label's exact slice, and a service's servers are kept whole. So the clients' weights are moved until the servers' slices are right, which takes six passes over the core and none over the tensor.

| Looks at the standard stream, 8M to 25M cells | Error of the components' energies, root mean square | Best find over the weakest component |
|---|---|---|
| As drawn | 7.8 to 12% | 1.01 to 1.13, until a new service came |
| Raked | 2.0 to 3.1% | 0.78 to 0.91 |

The pool is deleted, and a second core is drawn only if the lift has disagreed with the first.

## Less work in a refresh

| Change | Why |
|---|---|
| No pool | It cost a search and a sweep of a model of twice the rank, for each first model and each second core |
| An inventory stands while probes find little, also if it is short. One in which something crosses stands half as long | It took 0.9 s in every look and every refresh. Only those with over 200 patterns used to stand |
| A search's core has 10,000 labels in a mode, not 30,000, unless light patterns matter | On a spoofed flood its rows cost more than its cells |
| One party of scouts at least, not two | The party that reports the rivals is a second in any case |
| A load at a poor fit gets its random starts once | A confirmed gain bought them all again |
| A look whose bound is high holds the contests itself | The bound sets the best find against every weak component. On small tensors with ties that called for a refresh which gained next to nothing |

These were measured only together. The root also broadcasts a sign of life between moves, so a search ends soon after its team is abandoned.

## The cost

`fit_study --checks 0` on one thread, in nanoseconds an entry. The first pair ran side by side, with `--seed 9101 --entries 50000000 --preload 35000000 --batch-entries 100000`.
The last column has `--seed 9111 --entries 190000000 --preload 160000000 --batch-entries 300000`. The one before it is from [the last page](search-on-a-core.md#the-cost), with another seed. The new runs also have cheaper rounds, whose solve of the hosts is part of a full refresh.

| | 30M cells, before | Now | 120M cells, before | Now |
|---|---|---|---|---|
| Probes | 560 | 270 | 490 with looks | 140 |
| Looks | 320 | 350 | | 90 |
| Full refreshes | 710 | 830 | 2,370 | 440 |
| All | 1,590 | 1,450 | 2,860 | 670 |

**The aim of 250 is missed, and at 30M cells little was gained.** There the new run made two full refreshes and the old run one. The calm one took 4.0 s, where the old run's took 10.7 s. The second gave a new service its component, for 0.46 of the allowance.

| A probe at 30M cells | Nanoseconds an entry |
|---|---|
| With miniatures | 560 to 660 |
| On a core, with slices read anew each time | 870 |
| The slices kept up | 460 |
| A vectorised race, and a filter before the labels' hash map | 270 |

A probe on three members is 17 collectives, if a sum counts as two. The test of a spoofed flood took 30 s with the new pace too, where it had passed its limit of 120 s. Before that pace it took 72 s, on a busier machine.
Where nearly every batch needs a refresh, the look before it is a loss: 100 batches of 400 flows at rank 48 took 54 s for 35.

## The 2%

All seeds were new.

| Trial | Versions | Reference | Worst |
|---|---|---|---|
| `bench/large_fit.py`, signed, ten seeds. An eleventh was stopped for want of time | 123 | NumPy | 0.9981 |
| The same, nonnegative | 75 | NumPy | 0.9993 |
| Six replays of 0.4M to 1.5M entries, in which a refresh lags by 30 batches. They have ranks 4 to 32, both kinds of factors, and raw counts twice | 36 | `verify`, with one random start and 40 sweeps | 0.992 |
| `bench/pinned_fit.py`, standard and communities, 2M to 3.5M cells, with the new pace | 10 | `verify`, with 30 sweeps, and random starts for two | 0.990 |

The worst error of a reported fit was 0.0020. Few versions of `large_fit.py` rest on a check, so only the last two rows test the new ones. Their refits are short, and share the product's search.
In the worst version, sweeps alone gained 0.7% of the fit. Looks now vouch for a model until the tensor has doubled, so that loss is larger than it was, and it is booked by a rule and not measured.

**Fewer random starts above rank 32** were judged on a group of three or four crossing patterns for every eight components. Eight scenes at rank 64 and three at 128 had the same fit to four digits with 8 starts as with 32, in about half of the time. All had 1.015 of the planted fit.
**Doubting a core's gains below a fit of 0.25** was not switched off. Three of those replays have such fits, with 0.996 at worst, and so do the scenes of light patterns. It only delays the random starts until a lift has confirmed the gain.

## What failed, and wrong guesses

**A phantom rival.** A search reported as its best rival any find below the weakest component, also one that had since become that component. In a miniature's time that only raised the debt. Now it passed for a decisive pattern and forbade every look. Finds from before a gain no longer count.

**Weighted seeds miss light patterns.** A miniature's seeds went by the true values, and a core's by the weighted ones. Among 2M strays a look found 6 of 14 small scans, where a miniature found 10 or more. Leaving a cell's own weight out of its fibre's sum gave 7, since sums that collide in the table brought it back. The fine seeds now go by true values alone, and the test passes.

**Random starts are not far behind.** We hoped to stop after eight if none came near the model. On a spoofed flood each came within 0.03 to 1.3 allowances, and none gained anything. So their distance says nothing.

## Passes over all cells

[They have since been measured, and cut](few-passes.md).
On 48 machines a refresh in a load took 2.5 to 5 us a cell, and the kernels had a ninth of that. These counts are from reading the code, and were not measured.

| Step of a full refresh | Passes |
|---|---|
| Naming the labels | 1 |
| Time, after a load | 1 |
| A sweep | 3, and one more to find the destinations that are reached |
| Each core, of up to four | 2 |
| Each lift | Two sweeps |
| `settle`, if components cancel by a tenth or the counts are raw, and the last sweep gained 0.01 of the allowance | Up to 8 sweeps, and then runs of 16 to 128 while each gains 0.15 |
| Follow-ups, and the faint rows after `settle` | Up to three sweeps, and one |
| The hosts' solve | From 0 to about 10 |

So a calm refresh makes about 8, one with a lift about 17, and one that settles 40 or more. On a team, each pass is also repeated for each slab of the destinations' rows (`Layout::local_mttkrp`), and a slab has only 64 MB or half a byte a cell.
The standard stream does reach `settle`: in one run at 30M cells it and the faint rows took 3 s of a calm refresh's 7. Those two multipliers are the first to measure.

## What stands in the way

1. **A calm refresh at 120M cells takes 13 s, and gains 0.04 of the allowance.** Most of it is passes over all cells, since the same refresh takes 4 s at 30M. Sweeps could be half as frequent by that evidence, but an 8-hour window makes one at every expiry, and the rows' accuracy without them was not measured.
2. **An inventory is over half of a look.** On the standard stream the best rival is as strong as the weakest component, so its part in the open bins alone outdates the last inventory.
3. **A model that leaves out a decisive pattern gets no look,** since nothing tells that pattern from a new one. Raw counts and low ranks took a full refresh for 65 of 80, 77 of 80 and 99 of 110 batches of 1 to 2%. A list of the known patterns' heavy labels might tell them apart.
4. **A find still costs three sweeps and a second search.** The look's contests are not passed on to the refresh.
5. **Tries run side by side, but each on one thread.** A calm refresh has one to three, so many threads do not shorten it.
6. **`cp/search` has 5,565 lines,** from 6,228. The last ablation found every remaining move to be needed, and none was repeated.
