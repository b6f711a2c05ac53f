# stray_in_same_pack_lowers_the_bar

Found by a model testing [the fix before it](one_old_row_lets_misdated_rows_expire_all.md). One row lay 20 hours before eight real ones, in the same pack. Ten misdated bins with a fifth of the feed then deleted all of them.

- **Cause.** A pack's cells counted as spread evenly over its bins.
- **Wrong guess.** We had taken that for a small error, and exact counts for too dear.
- **Fix.** When the estimate would move the history's end, the packs that could expire are counted bin by bin, and the choice is made again. In a steady feed that is one small read for each bin.
- **Test.** `test_a_stray_in_the_feeds_own_pack_does_not_let_misdated_bins_delete_it`.
