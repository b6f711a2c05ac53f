# The core

Costs are from `fit_study --verbose`, which prints each refresh's processor time, the rise of the heap and its traffic. They were taken on an 8-core AMD EPYC
virtual machine, unless they say "shared". Those come from a busy one of 32 cores, where the same run varied by half. [Looks](looks.md) says why the core was put off before.

## The problem

A full refresh held up to four dense rows for every label, at 128 bytes each. At 200 million cells that was 2.3 bytes a nonzero. On the young stream of the full
load it was 120, and in a flood of spoofed sources about 200. A node of 8 GB refused at 667 million cells, because it kept 3.6 GB free for the next refresh. A calm hour held two full
refreshes, and the second was there only for the hosts' rows, which still missed their aim.

Rows fall into two groups with almost nothing between them. At 51 million cells of the standard stream:

| Energy of the row | Sources | Their share of the cells | Destinations | Their share of the cells |
|---|---|---|---|---|
| Under 0.0001 | 361,000 | 23% | 700,000 | 31% |
| To 0.01 | 11,700 | 1% | 103,000 | 24% |
| To 1 | 48 | 7% | 667 | 4% |
| More | 111,000 | 69% | 1,067 | 40% |

The young stream has no such gap among its 4.3 million sources, but only 17,000 of its 6.8 million destinations have 0.001 or more.

## The choice: compact rows, and no copy of the cells

The design was to extract the core's cells, fold them by fibre, and sweep that copy. We kept its compact numbers and left out the copy.

| Option | Verdict |
|---|---|
| Extract the core's cells for each refresh | 38% of the cells at about 7 bytes is 2.7 bytes a nonzero, more than the matrices that it would replace. By the profile, extracting costs about what three passes save, and a calm refresh has three |
| Extract and fold them | Not built. About 0.6 bytes a nonzero by the prototype, but a merge across the hours first, and the weak rows still need their own passes |
| Extract them only for a series of sweeps, with a tenfold bar | Built in 44341fd, removed in 1adf3c2. Only real logs have long series. There the core has over half of the cells, so only the higher bar applied. It took 11% off those sweeps, which were a fifth of the refresh |
| A core that is fixed for a refresh | Not built. A scan's targets are weak until it has a component, so each contest would need two more passes to promote them |
| **Each model has its own core, and kernels sift the cells as they unpack them** | No memory for cells. The sweep that solves a challenger also promotes its labels |

A core is a bit for each label, beside a count of the bits before each 32. So one load tells whether a cell is in it, and gives its row. The labels outside it are solved in slabs,
packed at once, and never sent back. Scouts still read the miniature, which knows nothing of the core.

**It costs no fit.** On the classic stream (`--seed 913`), whose scans lie wholly in weak labels, the builds before and after the core reported the same fit to within 0.00001 in 33 versions across nine full refreshes.

## What each change gains

One calm full refresh at 210 million cells, and all refreshes of an hour:

    fit_study --entries 343000000 --hours 9 --retain-bins 8 --batch-entries 500000 --preload 304000000 --lag-rounds 2 --threads 2 --checks 0 --seed 921 --verbose

| Step, each on top of the last | Seconds | MB | An hour, us an entry |
|---|---|---|---|
| Before (7783118) | 11.6 | 490 | 0.70 |
| The core (e00473e), at 51 million cells on a crowded machine | 1.3 to 1.5 times as long | 0.44 times | |
| Faster reading (966ad33) | 11.8 | 235 | 0.72 |
| Faint destinations are kept, and one sweep an hour (bc8eee8) | 11.1 | 197 | 0.43 |
| At the end (519cb80), with faster unpacking. The first row, run again, gave 11.2, 490 and 0.68 | 9.9 | 210 | 0.38 |

**The core alone made a sweep slower.** The old kernels had already skipped zero rows, so there was little arithmetic to save, and sifting by two sets was added. The profile of that step, as shares of a refresh:

| Found | Share | Remedy |
|---|---|---|
| One count above 16,383 sent its whole block down a scalar path in doubles. Fractional counts always took it, with a logarithm each | 8% | Only the large counts leave the vector path, and logarithms are taken by vectors |
| Asking whether a block may name a slab's destinations missed the cache, and hardly ever said no | 7% | Removed |
| Testing membership, and then two gathers for the number | 11% | One load for both, and for the sorted sources a shuffle. It is still 5-9% |

On the generic tensor of 3 modes, logarithms fell from 21% of the time to 3.5%. With all other changes of that afternoon it went from 0.7 to 1.9 times release 0.3.0.

**A score picks the destinations that are worth a row**, where all would not fit in one slab. It is a bound, from the cell's value and the sizes of its other rows, added up in a byte. At hundreds of cells a label
it proved nearly useless: it cost 9-13% of a refresh, and most cells' labels passed, since it cannot see that a source's community and a port do not match. So a sweep with no challenger now leaves
faint destinations as the rounds keep them, and takes in those that have grown. The bound still serves a challenger's sweep on a cluster, where a node names tens of millions of destinations with a few cells each.

**The miniature thins its sources further** from a billion cells on, by the root of the size, to one in 96. A first slope, with one in 25 at a billion, gave 4.1% of the cells. But one look's doubt was 0.0005, against a limit of 0.0007, so the slope was eased.

**These gained nothing that could be told from noise** (shared): packing rows with vectors, since that waits for memory, and slabs of sources small enough for the cache.

## Rows: the wrong guess was quiet hosts

The sweep in the middle of an hour was meant for hosts that go quiet. Sorting the wrong rows by energy and by sign showed that nearly all were **too small, by 48%**, and belonged to hosts that had just appeared.

The cache takes a row's old cells to be spread over time as the model is. A new host's cells all lie in the open bin. Each was weighed by that bin's row when it came, which on average was half of its size now. A sweep mends that, and
four batches later, when the bin has grown by a ninth, the same rows are wrong again. So no schedule of sweeps would have done.

Such sources are few, and their cells lie with their rows. Each flush now picks those with a far larger share of new cells than most, drops those that belong to no pattern, and solves the rest from their own cells.

| Standard stream at 8 million cells, seed 911, checked every fourth batch | Rows within 10%, worst / median | Full refreshes in 200 batches |
|---|---|---|
| Two sweeps an hour | 98.4% / 99.3% | 6 |
| One | 97.9% / 98.9% | 3 |
| One, and young sources at each flush | 99.2% / 99.6% | 3 |

**After a contest that gains much, one sweep is too few.** The hosts' rows are solved for ports and times that then move. On the classic stream that left 57,000 targets of scans wrong for half an hour. Seed 913:

| Further sweeps, after a gain of 0.3 of the allowance | Rows, worst / median | Full refreshes, us an entry (shared) |
|---|---|---|
| None | 59% / 91.4% | 3.5 |
| One | 64% / 99.2% | 3.7 |
| **Up to three, while each gains 0.05** | 80% / 99.8% | 4.0 |

They also add about 0.001 of fit, and took the hot destination's stream from 94.8% to 98.9%. A last pass for the sources alone showed no gain beside them, and was not kept.

What remains on the standard stream is the young sources between two flushes, up to 0.8% of the hosts, and on some seeds a group of some hundreds that is 10-14% too large. Those are partly quiet hosts after all. Solving quiet ones at each flush too took seed 915 from 98.6% to 98.8%, for 2.5 times the cost of a flush, and was not kept. On the classic stream it is the targets of a
scan that has not yet reached them in this hour. Under drift it is probably hosts that change community, which get no more cells than before.

## Balance

The planner still counts stored cells and arriving entries, and not the core. We measured before adding a third load. With 60 million cells on nine nodes of one machine, max/mean:

| Stream | The core's share of the cells | Stored | Core cells, in each full refresh | Processor time in the background |
|---|---|---|---|---|
| Standard | 28-51% | 1.04 | 1.05-1.06 | 1.13 |
| Hot destination | 24-79% | 1.03 | 1.02-1.05 | 1.19 |
| Classic | 41% | 1.03 | 1.13-1.19 | 1.15 |

All are under the limit of 1.25, since light sources hash evenly and heavy ones are cut and dealt out as they arrive. A cell outside the core is also unpacked, so work is more even than the core is. `tidecp bench` prints the last column.

## Where it ends

Before (7783118) and at the end (519cb80), which also has a new search and new rounds. The young stream is `--entries 51193800000 --hours 9 --batch-entries 1000000 --preload 30000000 --members 17`, and its figures are sums over the members.

| Full refresh | Processor seconds | MB of memory | MB sent |
|---|---|---|---|
| 210M cells, calm | 11.2, 9.9 | 490, 210 | |
| 210M cells, the first after a load: 9 sweeps, and 11 | 60, 84 | 650, 490 | |
| A flood, calm | 10.1, 8.2 | 2,220, 700 | |
| A flood, the first: 15 sweeps, and 8 | 49, 18 | 3,210, 680 | |
| The young stream, the first two of one sweep | 23-25, 13-19 | 3,900, 1,800 | 260, 290 |
| The young stream, the first: 8 sweeps, and 11 | 88, 86 | 5,070, 1,740 | 1,250, 1,660 |

So memory follows the core, but **time gained mostly by refreshing half as often, and traffic did not fall.** Faint rows were hardly sent before either, and every key still travels once, since an owner must learn which labels are still named.
A load's first refresh is slower at hundreds of cells a label. Each of its sweeps has a challenger, and so a pass for the scores.

These seeds were not used in tuning. Each pair is before and after, for the worst of six checks at 8 million cells. No reported fit was off by more than 0.0008.

    fit_study --entries 16500000 --hours 11 --retain-bins 8 --batch-entries 25000 --preload 11500000 --lag-rounds 3 \
      --checks 6 --random-starts 0 --most-sweeps 15 --contests 10 --measure-rows --scenario S --seed N

| Stream, seed | Ratio to the refit | Rows within 10% | Their median, after | Full refreshes |
|---|---|---|---|---|
| Standard, 921 | 0.999, 0.999 | 99.0%, 99.1% | 99.4% | 6, 3 |
| Standard, 922 | 0.996, 0.997 | 98.0%, 98.9% | 99.6% | 6, 4 |
| Standard on three members, 925 | 0.999, 0.998 | 97.6%, 96.9% | 99.3% | 6, 5 |
| Hot destination, 926 | 0.997, 0.998 | 98.5%, 99.2% | 99.6% | 6, 4 |
| Deep backfill, 927 | 0.997, 0.996 | 97.2%, 98.9% | 99.3% | 6, 3 |
| Drift, 924 | 0.995, 0.995 | 94.8%, 96.6% | 98.4% | 6, 4 |
| Many campaigns, 928 | 0.995, 0.998 | 96.2%, 96.6% | 99.2% | 6, 4 |
| Classic, 923 | 0.995, 0.995 | 65.1%, 79.5% | 100% | 10, 10 |

The aim of 99% is met at the median check on all but drift, and at the worst check on only two. The worst check of seed 925 was not traced. Classic seed 913, checked every fourth batch, fell to 74% in a build close to the last. On seed 923 the same two of four late campaigns got a component, after 49 batches and 48.


The limit in the design is 170 ns an entry for all refreshes, and 6.8 ns a cell for a sweep of a folded core. A calm full refresh takes 47 ns a cell here. At bc8eee8 its three passes were 58% of it. Finding the labels that cells name was 12%, the miniature and its
scouts 16%, and most of the rest was writing the rows. No function had more than a sixth, and that one unpacks columns. The next step would be a folded core that lasts from one hour to the next, so that sealed bins are not unpacked at all.

**A refresh is now the smaller part of a node's excess memory.** At a billion cells on one node, traced every 2 s, it adds about 0.9 GB. The peak is still 7.7 bytes a nonzero, against a target of 7, and it is reached twice.
In the load's last refresh the node has 6.8 GB before it starts: 3.6 of cells, 1.2 for the cells of the version that was published last, and 2 that we did not trace. At the hour's end it has 6.2 GB with 4.0 of cells, and the
sealing adds about 0.5 to the refresh's rise. Where labels outnumber the cells, the
miniature's dense rows are now the larger part: a look in the flood takes as much as a full refresh.
