# The judge of the fit

0.8.0 missed the 2% on most large scenes, and its tests passed. They had two faults: the judge was the search itself, and the scenes were picked by those who wrote the search. This page is about the two new judges, `tidecp verify` and the drawn scenes.

## A seeded refit of its own

Random starts do not find scans. So the promise rests on the seeded refit, which since 59e84416 was `improve()` from nothing.

| Option | Why not, or what it gave |
|---|---|
| `improve()`, once it is mended | It would again miss whatever a refresh misses. Not built |
| The contests of 0.7.0 | They need the search of 0.7.0, which is 800 lines, and they drew seeds as the refresh does. Not built |
| New seeds and steps, on the same algebra | Chosen. It is 245 lines |

A step draws 30,000 cells and keeps those that the model leaves out. One pass over all cells sums what is left out on their fibers and at their hosts, exactly and over the whole team. Those sums give three guesses at the size of a cell's pattern, and the seeds take turns among them. Each seed becomes a column of one cell. Three sweeps fit the wide model, it is narrowed, and three more judge it. Four idle steps end the refit.

A hash table of all fibers, as the refresh has, was ruled out on paper: with 28 million fibers in 4 million places, the product of four sums is mostly collisions. Exact sums for the drawn cells alone take a few MB at any size.

It shares ALS, `prune()` and `fold()` with a refresh. The last two work on Gram matrices, and choose no cells. A fault in them would blind both, which is one reason for the second judge.

**What failed:** with single cells only, services whose clients rotate got 0.116 where 0.131 was needed. Every fifth seed now spans all ports and bins.

The real 0.8.0 made the first four versions below, and a build with the new `verify` opened its folder. The last was made by that build, whose search was 0.8.0's. One run each, on three cores that other work shared.

| Script | Live fit | Continued | Random | Seeded | Ratio | The script's own refit | Seconds |
|---|---|---|---|---|---|---|---|
| Sweeps in a day | 0.4775 | 0.4778 | 0.4809 | 0.5092 | **0.938** | 0.5092 | 112 |
| Sweeps in a week | 0.4277 | 0.4279 | 0.4731 | 0.5311 | **0.805** | 0.5311 | 148 |
| False lead | 0.3304 | 0.3304 | 0.3230 | 0.3422 | **0.965** | 0.3422 | 126 |
| A month | 0.1614 | 0.1625 | 0.1627 | 0.1668 | **0.968** | 0.1663, by 0.7.0 | 1,082 |
| Shared services | 0.7556 | 0.7717 | 0.7714 | 0.7722 | **0.979** | 0.7716 | 77 |

The old seeded refit had 0.4758 in the first row. The month's time went mostly to the ten random starts, which have not changed. The old and the new `verify` were not timed against each other.

## Drawn scenes

`tests/support/scenes.py` draws a scene, `scene_play.py` sends it, and `scene_refit.py` judges it.

The problem was the cost of an outside refit. NumPy here has the reference BLAS, at under 4 GFLOP/s, and its sparse ALS would take seconds for one sweep of 3 million cells. The older scripts refitted a small tensor and sent an enlarged copy. But in such a copy every pattern is heavy and has many hosts, which is just what a core sees well.

So a scene is made of islands that share no source, and models of different islands are orthogonal. Each planted pattern gets its rank-1 fit from its own cells. Crossing scans and shared services get random starts, at several ranks. A knapsack then shares the rank among the islands. Only shared services are still enlarged. A version takes a second or two to judge, and more with shared services.

That refit is a real model, so a ratio under 0.98 is a real miss. It is not the best model: it gives a dense service one component, and none to noise or to patterns of different islands that could share one. 0.7.0's model covers some of that.

**A wrong guess:** that shared services always want three components or more. At rank 4 the version then led the refit by 6% (seed 103). The refit now tries one and two as well.

`large_fit.py` and `creeping_fit.py` were deleted, and came back since two bugs' first cases need them. Their near ties, drift, crossing scans and holes are now drawn. Chains of crossings are not, nor are patterns of different islands that share a source. `sudden_fit.py` and the tests in `src/cp/scenes` still have those, on small tensors.

## The count

All runs had three cores of an overloaded machine, which is what bounded their number. Scenes had 3M cells and 17 judged versions, unless the row says otherwise.

| Program | Seeds | Versions | Missed | Under 0.99 | Worst |
|---|---|---|---|---|---|
| 0.8.0, four versions a scene | 2, 3, 7, 8 | 16 | 4 | 5 | **0.894**, seed 7 |
| 0c40a069, the four rules | 7 | 17 | 0 | 0 | 0.9996 |
| The same | 101 to 109, and 111 | 170 | 0 | 5 | 0.985, seed 105 |
| The same, with 0.7.0 as a rival | 201, 202 | 34 | 0 | 1 | 0.9896, seed 202 |
| The same, 100M cells on three nodes | 8 | 3 | 0 | 0 | 1.000 |
| f9460c3c | 121 to 130 | 170 | 0 | 0 | 0.9926, seed 123 |

- Seeds 110, 112, 203 and 131 to 133 were cut off unfinished, and are not counted. They may be the costlier ones.
- Seed 105 slid from 1.018 to 0.985 as crossing scans came in. That led to a lower bar for folds in f9460c3c, so it is now a seed that was tuned to.
- The rows of 0c40a069 were mostly judged before the refit got more widths for shared services and for drift. The first versions of seeds 103 and 107 led it by 7% and 5% before, and by 0% and 1% after. Where a version leads by so much, a pass shows little.
- 0.7.0's model beat the NumPy refit in 4 of 34 versions. In one that moved the worst ratio, from 0.9900 to 0.9896.
- The scene of 100M cells took 17 core-minutes, and 11 GB in the largest process. A billion cells would need a generator that does not hold them all.
- Of CI's three seeds, 0.8.0 fails seed 7, with 0.944, and passes seed 14. The other two are there for three nodes, failures and shared services.

**Still to do:** the aim is 1,000 versions of 60 new scenes, all against 0.7.0 too, and one at a billion cells. This goes on towards it:

    ./dev bench drawn_fit results --seeds $(seq 1000 1059) --jobs 8 --rival OLD/build/tidecp
