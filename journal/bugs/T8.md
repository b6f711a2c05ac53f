# T8

**Found by:** a review of the tests that were changed after a failure.

**How it showed:** A tolerance in `src/cp/miniature_test.cc` went from 1e-5 to 5e-5.

**Cause:** The test compared two sums in floats, so it saw the errors of both.

**Fix:** `Als::measure` now sums in doubles, and the tolerance is 1e-5 again. The difference is 2.8e-6.

**Test:** `Core.HoldsOnlyStrongRowsAndTakesInThoseThatBecomeStrong`.

**Cost:** None.
