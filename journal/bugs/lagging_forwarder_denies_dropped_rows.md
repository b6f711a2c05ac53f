# lagging_forwarder_denies_dropped_rows

**Found by:** the checker, in `test_the_relays_of_rows_fail` on a starved machine

**How it showed:** One acknowledgement of 402 had an `outside_window` and `outside_history` of 0, though the window had passed one of its rows.

**Cause:** Among more than 16 workers, a node hands a small batch to a writer. It took the version from the writer's answer, and counted the old rows by its own ledger, which may lag.
We found that by reading, and the simulation showed it. The failed run's record was not kept.

**Fix:** A node that does not yet know the version before the batch's catches up before it counts.

**Test:** `Forwarding.ANodeThatLagsCountsOldRowsByTheWindowThatItsWriterKnows`.
