# upgrade_misjudges_memory

**Found by:** a model reading the fixes to memory, and one testing that lead

**How it showed:** Both ways, with the scenario `spoofed-flood` filling a cluster of 0.4.0.

- Five nodes of 600 MB were upgraded together with 1,200 MB, and refused for good. They planned with 1,186 MB after a refresh that had peaked at 419. One and three nodes did not show it.
- Three nodes of 400 MB were upgraded in turn with the same limit. They took a fifth more cells, and peaked at 513 and 577 MB in two runs.

**Cause:** [The guess of a rise](upgrade_ends_memory_refusal.md) counted as a measurement, which only new entries replace. And only a node that saw a refusal as it started made one.
In a rolling upgrade the refusal lapses while the node that caused it is away.

**Fix:** The guess is kept apart, and ends with the first full refresh under protocol 5. Every upgraded node guesses from then on.
If all full nodes are guessing, and [the most that a refresh may take](refresh_after_upgrade_passes_limit.md) fits each with no failure, the refusal says that they await a refresh, and the root runs one.
The five nodes then planned with 749 MB, and took a third more cells. The three took nothing more, and peaked at 251 MB at most in two runs.

**Cost:** A nearly full cluster may refuse batches for one full refresh after its upgrade. If the guess does not fit, it may refuse until its limit is raised.

**What is left:** A measurement may refuse too. Five nodes that had peaked at 487 MB peaked at 639 under the doubled limit, which with the larger reserve filled it.
So did five that were upgraded in turn 10 s apart, with peaks of up to 947 MB, and three of 400 MB that peaked at 423 under 800.
This release holds fewer cells of that stream anyway: three nodes of 400 MB took 650,000 in one run, where 0.4.0 took 1.1 to 1.5 million.

**Wrong guess:** That a margin of a quarter is enough to ask for the refresh. With it one run of the three nodes peaked at 518 MB, though we did not see which rule started that refresh.

**Test:** `test_an_upgraded_node_that_is_full_by_a_guess_has_a_refresh_measured` in `tests/upgrade/test_previous_protocol.py`, and `AFullRefreshReplacesAGuess` with its neighbours in `src/intake/headroom_test.cc`.
