# one_old_row_lets_misdated_rows_expire_all

Found by a model testing the operator's tools. A history had 24 hours of 2,000 cells, and one row from 600 hours before. Sixteen misdated bins of 400 cells deleted all of it.

- **Cause.** Bins after a gap must have half the cells of the mean bin that would go. That mean counted every idle hour between two packs, and so was 77. The same count made a lighter feed wait for 200 bins, where 75 were due.
- **Fix.** Idle hours between packs are no bins. That alone would let 300 old bins of a dozen cells lower the bar, so the mean also leaves out the lightest bins, up to a tenth of the cells.
- **Rejected on paper.** In a mean weighted by cells, one flooded hour puts the bar above the real feed. Exact counts need a read of each pack at each check.
- **Left at first.** [Idle hours inside a pack](stray_in_same_pack_lowers_the_bar.md).
- **Tests.** `Retention.OldStraysDoNotLowerTheBarForAWrongDate` and `Retention.IdleHoursOfTheHistoryDoNotHoldUpALighterFeed`.
