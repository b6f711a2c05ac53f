# gap_among_late_rows_goes_unseen

Found by a model that tested [the two clocks](../two-clocks.md). A cluster first gets hour 90, with a wrong date. Hours 0 to 2 and 88 then come in one batch, and go straight to the history. Hours 91 to 129 delete hours 0 to 2.

- **Cause.** The ledger knows only the first and last time of a late stripe or a pack, so the bins between count as traffic.
- **A way to fix it.** The repacker counts each pack's cells by bin, and could note those bins in the book of arrivals. Until a stripe is repacked, its bins would count as idle.
- **Test.** `test_a_gap_inside_one_batch_of_late_rows_is_seen`, which is expected to fail.
