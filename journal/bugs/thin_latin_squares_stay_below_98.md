# thin_latin_squares_stay_below_98

**Found by:** a model trying variants of [rotating clients](rotating_clients_stay_far_below_98.md).

**How it showed:** 32 services of uneven sizes at rank 16, in noise. In each the port is a Latin square of client and server, and a third of the cells are missing. The fit is about 0.014,
and was 0.94 to 1.02 of the best of ten random starts, by the seed. It was seen at 50,000 and at 300,000 cells.

**Cause:** A local optimum, which the search's random starts did not leave. They were all positive, so their columns began alike.

**Fix:** Every other start has [both signs](rotating_clients_stay_far_below_98.md). At 50,000 cells, 5 of 24 seeds were below 0.98. Now none is, on one member or on three. The larger size was not run again.

**Test:** `src/cp/broad_patterns_test.cc`, `ManyThinLatinSquaresKeepThePromise`.

**Wrong guesses:** Three times as many idle contests below a fit of 0.1, and two random contests of 12 sweeps in place of one of 4. Neither helped.
