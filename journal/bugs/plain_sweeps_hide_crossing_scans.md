# plain_sweeps_hide_crossing_scans

Found by a model testing the fixes of the fit. Beside 60 ordinary sweeps, crossing scans are still never modelled: an idle cluster keeps about 0.94 of a refit's fit.

- Promise: BR7, if a refit may start from the planted parts. No blind refit was seen to reach that fit.
- Trigger: plain use with default settings, a variant of fit/crossing_scans_are_never_modelled. Half a million cells have four large services and 28 small ones. There are 13 attacks of three scans that cross, each with 0.87 of a small service's energy, and 60 unrelated sweeps with 0.97 of it. The control has no such sweeps. The refit is NumPy's ALS, started from the planted parts; the product's own (`--verify`) misses the scans too, and passes the version at 1.000.
- Cause (from reading): Folder in src/cp/search/fold.cc needs all three scans among the finds of one contest, and the sweeps take those places. Chooser::restart() and the further fine contests in src/cp/search/effort.cc do not run, since no single pattern outweighs the allowance (SearchPolicy::is_decisive()).
- **Fix.** An [inventory](../inventory.md) sends one party after another to the cells that no find covers, so the sweeps only delay it. The scene now has 1.000 of the planted fit. Over 1,000 sweeps could still hide a group.
- **Test.** `CrossingPatternsTest`, whose scene `AmongDecoys` had 0.956 before.
