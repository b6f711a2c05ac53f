# weekly_audit_with_churn_is_new

Found by a model testing the fixes to findings. A weekly audit of eight networks scored as a new attack if 5% of its hosts differed. 0.6.0 did not have this bug.

- **Cause.** The fix of [new victims](new_victims_of_routine_scanner_score_low.md) made any 64 unseen hosts a new scan, however thinly they were strewn.
- **Fix.** Unseen labels do not count in a block of which over three quarters are known.
- **Test.** `Precedent.MayLackAFewHostsOfEachNetwork`, which also demands that the other half of a network is new.
