# misdated_rows_expire_history

Found by a model writing tests of the open bugs. 20 rows dated 1,000 hours later expired ten hours of 200 rows each, and ten refused cells had a full cluster delete a bin in each bin's time.

- **Cause.** A jump over a gap cost as little for each cell as a step to the next bin, and a full cluster had a still lower bar. A bin counted a whole bin before it began, so a collector whose clock was ahead moved the window early.
- **Fix.** A gap has its own, higher bar, the history ends apart from the window, and pressure only files. A bin counts from a minute before it begins. See [gaps-and-pressure.md](../gaps-and-pressure.md), also for what is left.
- **Cost.** A new record, `EndHistory`. After a real gap, old bins stay longer.
- **Tests.** `test_a_few_rows_with_a_wrong_date_expire_nothing`, `Retention.AWholeHourWithAWrongDateDeletesNothing` and `Retention.OneCollectorWithAWrongClockDoesNotLeadTheOthers`. Two lines of `Retention` tests and one test of `UnderPressure` had demanded this bug, and now demand the opposite.

**In 0.8.0** no number of rows beyond a gap expires a bin early: see [two-clocks.md](../two-clocks.md). Misdated rows with no gap are a limit.
