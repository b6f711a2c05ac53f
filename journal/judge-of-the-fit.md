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

`large_fit.py` and `creeping_fit.py` are deleted. Their near ties, drift, crossing scans and holes are now drawn. Chains of crossings are not, nor are patterns of different islands that share a source. `sudden_fit.py` and the tests in `src/cp/scenes` still have those, on small tensors.

## The count

