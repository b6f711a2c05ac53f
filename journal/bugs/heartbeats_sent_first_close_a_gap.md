# heartbeats_sent_first_close_a_gap

Found by a model that tested 0.8.0. Logs were loaded newest first, with a weekend of heartbeats. Rows beyond that weekend deleted all 3,000 flows before it within 2 s.

- **Cause.** As in [few_cells_in_a_gap_expire_history](few_cells_in_a_gap_expire_history.md), and the ledger kept the wrong verdict for good.
- **Fix.** The same. The upgrade has all bins counted again.
- **Test.** `Gap.AHeartbeatDoesNotCloseItWhicheverComesFirst`, `ArrivalBook.TheUpgradeHasAllBinsCountedAgain` and `TimelyExpiry.NoBinGoesEarlyAndNoneStays`.
