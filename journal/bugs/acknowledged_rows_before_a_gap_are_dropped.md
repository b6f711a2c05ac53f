# acknowledged_rows_before_a_gap_are_dropped

Found by a model that tested 0.8.0. 300 rows were acknowledged with `outside_history: 0`, and 4 s later none was stored.

- **Cause.** The first window was chosen from the applied cells, while that batch was admitted and not yet applied.
- **Fix.** The ledger checks each expiry against the stripes that the root had not counted, and a later batch with a new bin in its range waits for the outcome. See [one-expiry.md](../one-expiry.md).
- **Test.** `HistoryBookTest.AnExpiryWaitsForAStripeThatMayHaveANewBin` and `TimelyExpiry.NoBinGoesEarlyAndNoneStays`.
