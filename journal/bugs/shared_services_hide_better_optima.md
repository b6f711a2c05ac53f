# shared_services_hide_better_optima

**Found by:** [the count of the 2%](../the-two-percent-in-0.8.0.md#after-the-fixes) after [recruits](../recruits.md). It was mended after 0.8.0.

**How it showed:** the `holed` scene of `creeping_fit` at rank 32, with 2 to 3 million cells and two kills. One judged version of each run missed.

| Run | Ratio to NumPy | To 0.7.0's refit | Looks, full refreshes |
|---|---|---|---|
| Seed 774011, signed, three nodes, batch 13 | **0.9795** | 0.9806 | 1, 13 |
| Seed 774012, nonnegative, one node, batch 40 | **0.9780** | **0.9793** | 35, 2 |

**Cause,** from replays: all components share two large services, and fit their random holes. As new hours come, another way to share them pulls ahead by about an allowance in each 6 to 12% of growth.
No scout shows that, and in the signed replay neither did sweeps. Only twins and random starts found it. Looks try neither, and a calm refresh earns them only by growth. A nonnegative model does not count as creeping, so its looks do not sweep either.

**Tried,** on two replays of the signed run. Ratios are to the best of all eight replays, over 22 batches.

| Design | Worst | Seconds in refreshes |
|---|---|---|
| As it is | 0.9821, 0.9813 | 19, 13 |
| Twins earned 4 times as fast | 0.9893, 0.9818 | 21, 16 |
| 16 times as fast | 0.9803, 0.9835 | 27, 20 |
| A try of random starts in every refresh | 0.9912, 0.9874 | 29, 23 |

Letting the looks of a crowded nonnegative model sweep brought its first refresh at batch 12 or before, and not at 15 or 16.

We then built the last row for crowded models of rank 8 or more, with a sweep due after 4% of growth and not 17%, and ran each scene once more on a cluster. The nonnegative runs rose to 0.9806 and, the longer one, 0.9850. **The signed one still missed, with 0.9777,** and had only 15 refreshes for 13.
So it is no fix, and was not kept. What it would cost real logs, which are crowded too, was not measured. The gate probably has to count such a model's unexplained growth as owed, as it does for raw counts.

The bug is older than recruits: a build from before them had 0.9775 in the nonnegative run.

**Fix:** a crowded model owes its growth until a search with all twins has run, and a look no longer lowers its bound by what a few contests gain. See [what a core may clear](../what-a-core-may-clear.md). The miss depends on timing, and showed in about six clusters of ten. Three clusters in a row now kept the promise in all 36 versions, and the last one's worst had 0.988. That margin is thin.

**Test:** `CrowdedModel.OwesAnAllowanceForTwoPercentOfGrowth` in `src/cp/search/coarse_core_test.cc`.
