# no_version_during_full_refresh

**Found by:** a model timing the fixes on a large tensor. 0.4.0 does not have it.

**How it showed:** With `tidecp bench --window 150M --nodes 1 --threads 6`, the p99 of freshness was 4.2 s, and 0.72 s on 0.4.0. Ingest kept its rate.

**Cause:** [The safer gate](../gate-bound.md) closes after 0.5% of growth, and only a refresh opened it. One runs at a time, so versions waited out a full one.

**Fix:** A step that leaves the gate closed beside a long refresh ends with a *check* of the live model: a probe, and beside a full refresh a look too.
It owes what those would, and also what the sweep is overdue by. It does not put off the next look, so the gate still closes when one is twice overdue.
The new model gets a check in the background, with its replay of what it missed. Checks need protocol level 5.

**Test:** `src/cp/check_test.cc`. No test has the engine's part, whose effect is one of speed.

**Cost:** One run each on a busy machine gave a p99 of 0.98 s, for 4.9 s before and 0.74 s on 0.4.0. Entries a second for each core were 545,000, for 620,000 and 657,000.
That includes the cost of [measuring holes](light_flows_in_heavy_holes_pass_the_gate.md).
