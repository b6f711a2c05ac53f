# trial_with_same_flows_writes_live_backup

**Found by:** a model reading the fixes of backups

**Showed:** A trial restore with no batch of its own replaced the live cluster's backup, and so its triage, known-good list and tokens.

**Cause:** 0.6.0 lets that backup succeed, and tests it. The first fix took success to mean writing, and the manual gained an exception.

**Fix:** Only the owner writes. For another descendant, the command compares the two ledgers and checks every file. It succeeds if the folder already has everything, and is otherwise refused. The exception is gone from the manual.

**Not chosen:** a subfolder for the trial. After a real restore at new addresses, the backup would succeed and `restore` would read the older one.

**Cost:** Such a run reads the whole folder.

**Test:** `test_a_trial_with_the_same_flows_writes_nothing` in `tests/backup/test_lineage.py`
