# copy_from_before_upgrade_takes_rows

**Found by:** a model testing the fixes

**Showed:** A `--moved` trial of folders that were copied under 0.6.0 took the upgraded cluster's senders, which exited 0.

**Cause:** The guard rested on a note in the ledger, which is not kept below protocol 7. The copy reaches that only after its move.

**Fix:** That of [a copy on retired machines](copy_on_retired_machines_takes_rows.md). It compares the members' addresses, which every level has.

**Test:** `test_a_copy_from_before_the_upgrade_gets_no_rows` in `tests/backup/test_trials.py`
