# exact_fit_is_off_under_a_huge_scan

**Found by:** a model testing the fit and the factors.

**How it showed:** With one huge scan, an exact fit was 0.9937 where the true one was 0.9999.

**Cause:** <X, M> and the Gram matrices were summed in floats, which lose about 2e-5. Near 1 the square root magnifies
that.

**Fix:** Above a fit of 0.6 a full refresh sums both in doubles (`src/tensor/kernels/exact_kernels.cc`). `verify` always does so
for the version, and for refits above 0.6. The part of the faint rows is still estimated.

**Test:** `src/cp/exactness_test.cc`, `WhenManyLikeCellsAreFittedPerfectly`. Its reference is computed in the test, in
long doubles.

**Cost:** Above 0.6, one or two slow passes in each full refresh.

**Wrong guesses:** `TheClearedFitCountsTheFaintRows` had passed only because both of its sides shared the error. It
failed once `verify` was exact, until the refresh's early reading was too.
