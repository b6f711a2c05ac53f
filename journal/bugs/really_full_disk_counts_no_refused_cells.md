# really_full_disk_counts_no_refused_cells

Found by CI, after the fix of [ack_waits_for_refresh](ack_waits_for_refresh.md). On a file system with no room even for the reserve, new bins never moved the window.

- **Cause.** A batch that failed gave its part of the reserve back. So each resend took it again and failed in the writer, which does not count refused cells.
- **Fix.** Only a batch that was turned away for the queue gives its part back.
- **Wrong guesses.** The new bar after a gap, and the new count of refused cells.
- **Test.** `test_a_misdated_batch_that_it_refuses_deletes_nothing`.
