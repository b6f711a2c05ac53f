# light_flows_in_heavy_holes_pass_the_gate

**Found by:** a model testing the fixes to the fit

**Open.** Single flows in the empty cells of heavy patterns that have no component were published at 0.935 of a refit's fit.

**Cause:** The gate assumes that a refit predicts little more in a new cell than its value. See [gate-bound.md](../gate-bound.md).

0.4.0 has it too.
