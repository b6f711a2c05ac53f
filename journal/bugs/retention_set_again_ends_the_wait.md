# retention_set_again_ends_the_wait

Found by a model that tested 0.8.0. It was found by reading. Retention that had been ended and was set again kept the bins' old dates, so old logs before a gap could go at once.

- **Cause.** The manual starts the wait when retention is set, but the book was filled only once.
- **Fix.** Setting retention has old logs dated anew, as a restore does.
- **Test.** `HistoryBookTest.OldLogsWaitAgainWhenRetentionIsSetAgain`.
