# correction_is_never_refitted

**Found by:** a model testing the fit and the factors.

**How it showed:** A batch that moved values to other cells left an idle cluster at 0.37 of a refit's fit.

**Cause:** Rounds booked net energies, which were zero.

**Fix:** [The gate's bound](../gate-bound.md) sums each cell's turnover.

**Test:** `src/cp/sudden_events_test.cc`, `ACorrectionThatLeavesTheEnergyAsItWasIsRefitted`.

**Cost:** On raw counts, one more pass over a round's changes.
