# widest_window_splits_ledgers_in_upgrade

Found by a model testing the operator's tools, and in no release. After a window was widened to time 0 during an upgrade, the two releases read one control log differently.

- **Cause.** `HistoryBook::note_version` ended the span for a version with no window, at any protocol level. 0.6.0 keeps it.
- **Fix.** It does so only from protocol 7 on, at no cost.
- **Test.** `HistoryBookTest.BelowLevel7TheSpanOutlastsTheWindow`.
