# The 2% in 0.8.0

## The problem

Three changes spent some of the promise's margin: [probes beside a look](probes-beside-looks.md), [a refresh in few passes](few-passes.md), and a calm open bin that is read ever more rarely (807d22f1). A model that wrote none of them judged 78f80478, which has all three.

**Of 1,835 versions, 1 missed, with 0.9794 of the best refit.** 47 were under 0.99. The reported fit erred by 0.0023 at most. Release 0.7.0 has the same miss. It is mended, but [a later count](#after-the-fixes) found another.

## The method

All runs were on real clusters with new seeds, on four cores of a busy machine. Most were like those of `creeping_fit`: a reader pins what it can of a feed of up to 160 batches, and a large tensor is a small one with each host replaced by many like ones. Their further scenes are not in the repository.
Up to rank 16 most runs had all pinned versions judged. Otherwise half were those before the fit rose most, and half were evenly spaced. So versions of one run are alike, and the runs are the better measure of the sample.

Each version met two references on the small tensor:

- **NumPy,** which shares no code with the product. It continued from the version, and made two random starts and a seeded refit of four contests. Above rank 16 most runs had only the first, and one random start. `large_fit` and `sudden_fit` kept their own refits. The real logs had none.
- **0.7.0's seeded refit,** at its full effort, called from that release's libraries. For the real logs it had 100 sweeps at most.

## The figures

The first three rows divide the versions, and the others overlap.

| Versions | Runs | Count | Worst ratio to NumPy | To 0.7.0's refit |
|---|---|---|---|---|
| Over a million cells, with five looks or more in the run | 12 | 475 | 0.9844 | 0.9834 |
| Over a million cells, resting mostly on full refreshes | 17 | 464 | **0.9794** | 0.9806 |
| Smaller, where nearly every version has a full refresh | 12 | 896 | 0.9968 | 0.9891 |
| Signed | 30 | 1,433 | **0.9794** | 0.9806 |
| Nonnegative | 11 | 402 | 0.9911 | 0.9861 |
| `log1p` | 29 | 770 | 0.9844 | 0.9825 |
| Raw counts | 10 | 828 | **0.9794** | 0.9806 |
| Binary | 2 | 237 | 0.9906 | 0.9896 |
| Ranks 4 to 10 | 13 | 966 | **0.9794** | 0.9806 |
| Rank 16 | 13 | 622 | 0.9906 | 0.9859 |
| Ranks 32 to 64 | 13 | 240 | 0.9844 | 0.9825 |
| Rank 128 | 2 | 7 | 1.0000 | 1.0000 |
| Late rows, in new cells or old ones | 16 | 474 | 0.9844 | 0.9834 |
| Negative values that erase services | 3 | 238 | 0.9960 | 0.9948 |
| A window that slides | 2 | 52 | 0.9936 | 0.9861 |
| Scans that cross and creep | 12 | 966 | **0.9794** | 0.9806 |
| Three nodes, with a join and with kills of the leader or all | 7 | 224 | 0.9911 | 0.9907 |
| `large_fit` and `sudden_fit` | 6 | 84 | 0.9988 | 0.9928 |
| Real logs, repeated at many sites | 1 | 1 |  | 0.9980 |
| All | 41 | 1,835 | **0.9794** | 0.9806 |

The logs of the feeds had 2,271 probes, 517 of them beside a check, 351 looks and 1,925 full refreshes.
Runs that were stopped for want of time are not counted: a nonnegative one of crossing scans at rank 32, and the only large one at rank 128. Two runs of `pinned_fit` pinned nothing before their feeds ended.

## Where the margin goes

| Scene | Worst | Why |
|---|---|---|
| Six scans that cross and grow, raw counts, signed, rank 4 (seed 885008) | **0.9794** | [A full refresh tried no random start](bugs/creeping_optimum_is_missed.md). A replay gave 0.9793 with 0.7.0. Not enlarged, the scene had no miss, and there free work buys starts |
| Scans that cross along all four modes, signed, rank 32 (882004) | 0.9825 | A full refresh missed what only 0.7.0's refit found. The judged versions on either side had over 0.997 |
| Two large services with random holes, and many small ones with late rows, signed, rank 32 (882011) | 0.9834 | 13 judged versions in a row were under 0.987, **while every look found a debt of 0.00** |
| The same at rank 48 (886017) | 0.9851 | That was one batch after the load, so the search itself had left 1.5% |

The gate keeps 0.3 of the 2% for what a refresh leaves. In all four rows the search or the checks were blind to more than twice that. A look weighs each find against the weakest component, so it cannot see a gain that needs many components to move together.
In the third row the refresh that followed took 17 s, and its random starts gained 0.45 of the allowance. We tried to add the last two rows' losses together, with six more runs of that kind at ranks 16 to 64, and got no miss.

**A wrong guess:** our first scenes left out services that were nearly as strong as those in the model. Such a pattern is decisive, so nearly every version had a full refresh and no run had a look. Looks decide only where a few services hold most of the energy.

## Reading the changes

- **Kept slices.** A file's sums are recalled only for the same number of cells and the same digest, and not if some of its bins are left out. So expiry and moves renew them, and late rows are summed apart. We found no hole.
- **A probe beside a look** cannot overrule it, since a look that fails sets the books back. But a check's *own* probe can: if that clears the books with a debt of 0.6 to 1, and the look then finds more than 1, the books stay cleared until the next check. A refresh is called for all the same. In the first 183 looks that never happened.
- **The calm open bin** was only read, and not tried by itself.

## Earlier counts

These are of older builds. Each commit is the one that recorded the count.

| Page | Commit | Versions | Reference | Worst |
|---|---|---|---|---|
| [The search on a core](search-on-a-core.md#large-tensors) | 9f00e9de | 60 | NumPy | 0.9974 |
| [The same, by a second model](search-on-a-core.md#what-a-second-model-broke) | 7c86344a | 345 | NumPy, and 0.7.0 for about half | **0.9791**, since fixed |
| [Cheaper rounds](cheaper-rounds.md) | 6b90a5c2 | 12 | The product's own, short | 0.997 |
| [Checks on cores](checks-on-cores.md) | c35c36b5 | 198 | NumPy | 0.9981 |
| The same | c35c36b5 | 10, and 36 of replays | The product's own, short | 0.990 |
| [The pace](pace.md) | 36d17bb7 | 35 | The product's own, short | 0.991 |
| [Probes beside a look](probes-beside-looks.md) | 89e2f72d | 43 | NumPy | 0.9917 |

That makes 703 versions of real clusters. The search's 1,512 replayed versions are left out, since it was tuned on them.

## What stands in the way

- **The miss.** A rugged model earns one try of random starts for about 12% of growth, and here another optimum gained 2% in less. More tries would lengthen the refreshes that versions wait for. That was not measured.
- **No tensor had over 5 million cells,** and each large one has the structure of a small one. Nothing was judged at 100 million cells, where the core is a small part.
- Rank 128, real logs, and looks on several nodes have few versions.

## After the fixes

[Recruits and looks that sweep](recruits.md) mended the miss above. This count is of 8d2d145d, on new seeds and real clusters. In each run a reader pinned what it could of 24 to 50 batches, and the leader and then all nodes were killed. Six runs had three nodes.

**Of 212 versions, 2 missed, with 0.9780 and 0.9795.** 15 were under 0.99, and the reported fit erred by 0.0021 at most. Both misses are of [one kind](bugs/shared_services_hide_better_optima.md), which is open. A longer run of that scene, not counted here, had **0.9722**.

| Versions | Runs | Count | Worst ratio to NumPy | To 0.7.0's refit |
|---|---|---|---|---|
| Scans that cross and grow, ranks 4 to 8, 2M to 3M cells | 7 | 137 | 0.9927 | 0.9927 |
| `holed`, rank 32, 2M to 3M cells | 2 | 22 | **0.9780** | **0.9793** |
| `holed`, 101M to 118M cells | 1 | 11 | 0.9959 | 0.9900 |
| Rank 128, both kinds of factors, 1M to 2M cells | 2 | 11 | 1.0009 | 0.9894 |
| Real logs, ranks 8 to 32. Three runs were enlarged to over 1M cells | 5 | 31 | 0.9966 | 0.9966 |

NumPy made a seeded refit and five random starts, or two above rank 16, or one at rank 128 and for over 9,000 cells. It did not continue from the version. The scenes of rank 128 and of real logs are not in the repository.

All of those large tensors have the structure of a small one. One version of the standard stream (seed 775001, 100M cells, under 600,000 entries a second) was pinned and refitted by 0.7.0's `fit_study --url`, with five sweeps after its seeded search. It had 0.9983, and no independent refit.

Two runs were stopped for want of time: a binary one of `holed`, and one of raw counts at rank 128, whose full refreshes took up to 70 s on a shared core. Rank 128 and 100 million cells are still thin.
