# triage_crosses_when_window_jumps

Found by a model testing the fixes to findings. A host's attack on other targets got a new id, but the status, owner and notes of its expired scan, if it came in the batch that moved the window.

- **Cause.** At its birth the finding still held the old scan's cells, so the two always had targets in common.
- **Fix.** Such a finding gets the copy only if it is no other attack, by the rule of [the last bug](false_verdict_covers_next_attack.md).
- **Cost.** A return with a further victim or port, in that one batch, begins with no owner and no notes.
- **Test.** `test_a_finding_that_is_born_beside_expiring_cells_is_judged_by_its_own` in `tests/findings/test_triage.py`.
