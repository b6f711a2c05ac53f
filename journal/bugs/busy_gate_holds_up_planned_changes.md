# busy_gate_holds_up_planned_changes

**Found by:** a model rerunning the case of [rows_reported_left_out_are_stored](rows_reported_left_out_are_stored.md)

**How it showed:** Under a steady feed to a small tensor, a node took 25 s to hand over its work, and over a minute to
be `up` again after its start, while versions came three times a second.

**Cause:** A planned change waits for a long refresh, and a closed gate counted as one. The safer gate may close for a
moment in every round, so nearly every report found it closed.

**Fix:** A closed gate counts only once no version has come for a second.

**Test:** `BusyGate.HoldsUpNeitherANodeThatStopsNorItsReturn`.

The first guess was the new attempt that a longer retention now starts. But the waits grew with the tensor, and came
after shorter retentions too.
