# console_shows_cancelled_spikes

**Fixed.** On 72 hours of one public host's traffic, 22 of the 23 rows of "What changed since" were cancelled components, unmarked. The first six named one pair of hosts, with spikes of up to 158.

- **Cause.** The page compared each component's weight from hour to hour. Signed components can grow together with opposite signs, so a weight is not traffic. Only the page of components asked whether one is cancelled.
- **Fix.** That flag looks at a component's one strongest cell, so it is not enough: a component can be real in one hour and cancelled in the next, and a retired one has no flag. So an hour's components now say which are `cancelled` in that hour. The page leaves out those that are cancelled overall or in the hour that it would report, and links to them below the table. `tidecp components` marks them. On the same traffic, the table then had one row, and 22 links below it.
- **Limit.** The history keeps ten labels of each component and mode. There, a component counts as cancelled only by those that have its strongest labels among theirs.
- **Test.** `test_changes_leave_out_components_that_cancel` in `tests/console/test_console_truth.py`.
