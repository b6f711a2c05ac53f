# late_flows_gain_double_the_allowance

**Found by:** a model testing the fit and the factors.

**How it showed:** Late flows that filled the holes of patterns with no component were published at 0.975.

**Cause:** Such a cell gains a refit nearly twice its energy, and was booked once. In a large tensor a probe would then
have cleared the scattered cells as noise.

**Fix:** [The gate's bound](../gate-bound.md) books twice the turnover, and a probe adds the norms of its finds to those
of the known rivals.

**Test:** `src/cp/sudden_events_test.cc`, `LateFlowsThatCompletePatternsWithNoComponentGetThemOne`. It runs with probes
and without.

**Cost:** That of [the bound](../gate-bound.md#what-it-costs).
