# thin_latin_squares_stay_below_98

**Open.** Found by a model trying variants of [rotating clients](rotating_clients_stay_far_below_98.md).

**How it shows:** 32 services of uneven sizes at rank 16, in noise. In each the port is a Latin square of client and server, and a third of the cells are missing. The fit is about 0.014,
and is 0.94 to 1.02 of the best of ten random starts, by the seed. It was seen at 50,000 and at 300,000 cells.

**Cause:** Not known. ALS continued from the version gains nothing, so it is a local optimum.

**Tried:** Three times as many idle contests below a fit of 0.1, and two random contests of 12 sweeps in place of one of 4. Neither helped.

**Test:** `src/cp/broad_patterns_test.cc`, `DISABLED_ManyThinLatinSquaresKeepThePromise`.
