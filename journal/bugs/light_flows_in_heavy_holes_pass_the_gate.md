# light_flows_in_heavy_holes_pass_the_gate

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** Single flows in the empty cells of heavy patterns that have no component were published at 0.935 of a refit's fit.

**Cause:** The gate assumed that a refit predicts little more in a new cell than its value.

**Fix:** It books a batch's *reach*, which allows for a prediction of the tensor's root mean square. The total has the stored
place of one that was no longer used. Among much light noise that still left a version at 0.957. So scouts also measure the holes of
the heavier patterns that they find, and the gate closes sooner for those. [gate-bound.md](../gate-bound.md) has the argument, and what it leaves unproved.

**Test:** `src/cp/sudden_events_test.cc`, the two tests that start with `LightFlowsInTheHoles`.

**Cost:** The gate closes sooner if new cells are lighter than the tensor's, and scouts take one more pass. In one replay on raw counts
there were 245 full refreshes, where there had been 218. On the standard stream there were 38 looks, for 28.

**Wrong guesses:** The first attempt used `unit_energy`, which is capped at 1. It passed on log1p values and failed on raw counts.
Closing the gate was not enough either: the probe opened it again, since it took the scouts' energies at their word.
