# restart_makes_old_traffic_new

Found by a model that tested 0.8.0. After a restart, 56 patterns listed fibres that were three days old.

- **Cause.** Of the 26 hours that were relearnt, only two counted as the past. A tile that moved had the same flaw.
- **Fix.** The first 26 of up to 97 hours do, or three quarters of a short window. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `AnyFeed.GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells`.
