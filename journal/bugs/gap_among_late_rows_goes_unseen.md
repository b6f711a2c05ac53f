# gap_among_late_rows_goes_unseen

Found by a model that tested [the two clocks](../two-clocks.md). A cluster first gets hour 90, with a wrong date. Hours 0 to 2 and 88 then come in one batch, and go straight to the history. Hours 91 to 129 deleted hours 0 to 2.

- **Cause.** The ledger knows only the first and last time of a late stripe or a pack, so the bins between counted as traffic.
- **Fix.** The root reads the contents of each pack that spans a bin without traffic in the book, and notes its bins. A steady feed has no such pack. A late stripe, or a pack that cannot be read, counts as new traffic in its first such bin, and closes no gap.
- **Not chosen.** The repacker could note the bins, since it counts them anyway. But that would leave out the packs of earlier releases, and would be a second record that a failure could part from the first.
- **Tests.** `test_a_gap_inside_one_batch_of_late_rows_is_seen`, also with a stray row before the history's start, and `Gap.OneInsideAPackIsSeen`.
