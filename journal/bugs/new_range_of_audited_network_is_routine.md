# new_range_of_audited_network_is_routine

Found by a model testing the fixes. 480 hosts that an auditor had never tried, the top 60 of each of its eight networks, scored as routine.

- **Cause.** [The fix for churn](weekly_audit_with_churn_is_new.md) forgave any quarter of a block.
- **Fix.** It forgives only a label that lies next to a known one.
- **Test.** `Precedent.MayLackAFewHostsOfEachNetwork`.
