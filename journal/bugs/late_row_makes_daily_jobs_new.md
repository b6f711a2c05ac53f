# late_row_makes_daily_jobs_new

Found by a model that tested 0.8.0. One late row listed 20 of 20 daily jobs as new.

- **Cause.** The last 50 hours were judged again with no past.
- **Fix.** The 49 hours before the listed ones are read too. See [patterns-from-cells.md](../patterns-from-cells.md).
- **Test.** `AnyFeed.GivesThePatternsOfOneLoadWithTheFiguresOfTheirCells`.
