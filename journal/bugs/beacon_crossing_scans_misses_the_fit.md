# beacon_crossing_scans_misses_the_fit

**How it showed:** At rank 5, 2.3 million cells held five services. A late log had three patterns through one cell, along time, sources and ports, each with 0.9 of a service's energy. Signed versions had 0.839 of a refit's fit.

**Cause:** Two components that cancel hold all three. The search could afford too few random starts on all cells to be sure of finding them.

**Fixed:** by [the search on a core](../search-on-a-core.md).

**Tests:** `CrossingPatterns.MayRunAlongAnyModes` and `CrossingPatterns.MayRunAlongAnyModesOfALargeTensor`, in `src/cp/scenes/`.
