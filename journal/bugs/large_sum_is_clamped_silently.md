# large_sum_is_clamped_silently

**Found by:** a model testing the stored cells.

**How it showed:** A cell whose counts added up to 5e18 was modelled as 1e18, with a fit of 1.

**Cause:** Kernels see no value above 1e18, since its square must fit a float.

**Fix:** A tensor whose norm reaches 1e18 is fitted on a copy that is scaled by 2^-40. The factor goes into the summary,
which holds doubles (`src/cp/outsize.h`). Refusing was no option, since a node does not know a cell's sum when it takes
a batch.

**Test:** `src/cp/exactness_test.cc`, `WhileACellAddsUpPastTheRangeOfTheKernelsAndComesBack`.

**Cost:** Each version of such a tensor takes a full refresh, and a copy of the cells.
