# early_host_of_a_load_gets_row_of_zeros

**Found by:** a model testing the model's answers. 0.4.0 has it too.

**How it showed:** A first batch of 400,000 cells ended with a new client's flows of hour 23, and its peers' came in the second. Its row was 0 until a full refresh, where least squares gives 0.00932.

**Cause:** Only rounds note early hosts, and only for the components that the model has. A refresh that made components noted nobody.

**Fix:** A refresh that changes the components' ids counts as [a loss of the notes](restart_forgets_early_hosts.md), so the next round that sees growth makes them from the cells.
From a million cells on it does not, which is part of [K8](K8.md).

**Cost:** That one round sends more: 17.5 kB in a test where a usual one sends 5.5.

**Test:** `AnEarlyHostGetsItsRowAlthoughItCameBeforeItsPatternHadAComponent` in `src/cp/rows_and_ids_test.cc`.
`Mending.CostsOnlyWhatTheEarlyHostsNeed` met that round. It keeps its bound where nothing is to be recalled, and in all later rounds.
