# overlapping_services_stay_merged

**Open.** Found by a model testing the fixes to the fit. 0.4.0 has it too.

**How it shows:** In a tensor of 2.2 million cells, one service after another gets a neighbour that shares nine tenths of its hosts, ports and hours. Each stays merged with its neighbour, and
the idle, exact version falls to 0.978 of a refit's fit. It showed in 4 of 7 runs.

**Likely cause:** The best rank-1 pattern in what a merged component leaves has a small part of what a split would gain. So each falls under the thresholds of `Search::quick_challenger()` and
`Search::split_contest()`, and the losses add up. A random contest mends it, but is rare.

**Tried:** Nothing.

**Test:** `tests/known_issues/model/overlapping_services_stay_merged.py`.
