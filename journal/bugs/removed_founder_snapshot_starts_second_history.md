# removed_founder_snapshot_starts_second_history

**Found by:** the simulation (K2, seed 3035576), and then a model checking histories of faults

**How it showed:** The same as [K1](founder_snapshot_starts_second_history.md), for good, since nobody calls a removed
node.

**Cause:** The same.

**Fix:** The same.

**Test:** `src/consensus/rollback_test.cc`, `AFounderFromWhenItWasAloneNeverLeadsByItself`, and
`tests/failures/test_second_history.py`, `test_a_founder_that_returns_from_when_it_was_alone_waits_and_remembers_who_called`.
