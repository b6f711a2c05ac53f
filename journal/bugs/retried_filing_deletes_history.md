# retried_filing_deletes_history

Found by a model testing the fixes. One misdated batch that full disks refused, and never stored, deleted all 40 stored hours once there was room.

- **Cause.** Its cells moved the window but [not the history's end](../gaps-and-pressure.md), and that filing failed. The retry took the old filing's end with the new plan's word that nothing lagged.
- **Fix.** A retry leaves the history's end where it is.
- **What remains.** The window still goes to the wrong date, as under [misdated rows](misdated_rows_expire_history.md).
- **Test.** `test_a_misdated_batch_that_it_refuses_deletes_nothing` in `tests/memory/test_full_drives.py`.
