# scan_hidden_by_filling_hour

**Found by:** a model testing the fit and the factors.

**How it showed:** A scan that came with the rest of an hour's usual flows was published at 0.964.

**Cause:** The gate booked the residual's net growth, and cells that the model awaited lowered it.

**Fix:** [The gate's bound](../gate-bound.md) does not depend on the residual.

**Test:** `src/cp/sudden_events_test.cc`, `AScanIsNotHiddenByCellsThatTheModelAwaited`.

**Cost:** That of [the bound](../gate-bound.md#what-it-costs).
