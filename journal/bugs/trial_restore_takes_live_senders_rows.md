# trial_restore_takes_live_senders_rows

**Found by:** a model testing the fixes of restores

**Showed:** A trial restore on a removed machine took the rows of the live cluster's senders, which exited 0. No release had this.

**Cause:** The first design of [the lineage](../lineage.md) let any descendant answer for its ancestor.

**Fix:** A restore answers 421 until the client adopts its lineage. A client does that only at a URL that it was given, and only if the original answers nowhere.

**Cost:** One request to each known node before a move. A survivor of the lost cluster must be stopped first.

**Test:** `test_a_trial_on_a_removed_machine_gets_no_rows_and_no_folder` in `tests/backup/test_lineage.py`
