# restart_forgets_early_host_of_previous_hour

**Found by:** a model testing the model's answers

**How it showed:** A new host came early in hour 23, and the node restarted. Flows of hour 24 came next, and then its peers' of hour 23. Its row was 0, where least squares gives 0.00932.

**Cause:** [The notes were made again](restart_forgets_early_hosts.md) only once, from the first bin that grew and later ones.

**Fix:** The model keeps the first bin that it has recalled. When an earlier one grows, it recalls the bins between. Only a team with no node of 0.4.0 mends rows, so a mixed one sends what it did.

**Cost:** One more recall whenever late flows reach a bin before all recalled ones.

**Test:** `LostNotesAreMadeAgainThoughALaterHourGrowsFirst` in `src/cp/rows_and_ids_test.cc`.
