# restore_dates_sensors_last_batch_now

Found by a model that tested 0.8.0. A restored cluster dated a sensor's last batch at the restore, 29 s late.

- **Cause.** Batches wait up to 5 s for their date, and whichever leader came next gave them its own clock.
- **Fix.** Such a batch came within 5 s of the last stamp, or it would have been dated at once. So a restore gives it that time, and so does a leader that has started since the batch. If the cluster died within milliseconds of the first batch after a silence, the date is too early, which only makes an operator resend more.
- **Test.** `test_neither_a_restore_nor_a_restart_dates_a_batch`.
