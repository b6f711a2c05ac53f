# sudden_scan_passes_the_gate

**Found by:** a model testing the fit and the factors.

**How it showed:** A scan in one batch was published at 0.963 of a refit's fit.

**Cause:** The usual share of noise was taken off every batch, also one that held none.

**Fix:** [The gate's bound](../gate-bound.md) gives no credit for noise. Only a probe clears it.

**Test:** `src/cp/sudden_events_test.cc`, `AScanIsNotTakenForTheUsualNoise`.

**Cost:** That of [the bound](../gate-bound.md#what-it-costs).
