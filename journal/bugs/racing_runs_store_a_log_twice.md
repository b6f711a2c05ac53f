# racing_runs_store_a_log_twice

**Found by:** the design of [the cursor](../cursor.md), by reasoning.

**How it showed:** Two runs met one new log, whose first row another log had too. Retention deleted that other cursor between their look-ups. One asked for number 1 and the other for 0, and both stored the log.

**Fix:** A log with siblings first claims its number with an empty batch (`ingest/send/claims`). It then lists the family again, and goes on only if some sibling is left and none is new. Whoever is about to store voids all other claims, by compare-and-set. So a run that finds the family empty either sees the claim, or has made the claimant's second look fail.

**Not built:** a condition in the ledger. `first_seq` does not move at every deletion, a sibling's number can be taken again, and any new condition changes a control record.

**Cost:** One more acknowledgement and look-up for a log whose first row, but for its last field, is another's. A race leaves a small cursor behind. `ingest` of 0.6.0 fails a log in whose family it meets one.

**Test:** `TwoRunsRaceForALogWhileOneWithItsFirstRowExpires` in `src/tools/ingest/claims_test.cc`.
