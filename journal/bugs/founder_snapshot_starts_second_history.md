# founder_snapshot_starts_second_history

**Found by:** the simulation (K1, seed 11003146), and then a model checking histories of faults

**How it showed:** A founder rebooted from a snapshot of when it was alone, heard nobody, and acknowledged batches.

**Cause:** After 2.7 s it counted as every voter of its old membership.

**Fix:** A lone voter must be sound, or have the operator's word. See [Which rollbacks can be
seen](../unseen-rollbacks.md).

**Test:** `src/consensus/rollback_test.cc`, `AFounderFromWhenItWasAloneNeverLeadsByItself`, and
`tests/failures/test_second_history.py`, `test_a_founder_that_returns_from_when_it_was_alone_waits_and_remembers_who_called`.

**Cost:** A cluster of one waits for `tidecp resume` after a reboot.
