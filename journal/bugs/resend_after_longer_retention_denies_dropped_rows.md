# resend_after_longer_retention_denies_dropped_rows

**Found by:** a model testing the fixes to retention

**How it showed:** After retention was lengthened, the resend of a batch whose rows had been dropped said `outside_window` 0, and stored none.

**Cause:** The count came from the latest window alone, which can now open.

**Fix:** The ledger remembers where each opened window began, and a batch is counted against every window since its version.

**Test:** `test_old_rows_are_stored_again_once_retention_is_ended_or_lengthened` in `tests/storage/test_retention.py`.
