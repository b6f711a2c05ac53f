# restore_loses_a_pipes_rows

**Found by:** a model testing upgrades and restores

**Showed:** After `restore` at the same URL, `ingest` got 421 for good, and never sent its pipe's lost rows again.

**Cause:** A restored cluster shared no id with the lost one.

**Fix:** Once a restore is applied, [the lineage](../lineage.md) begins with the backup's. The sender then adopts it, and sees a new epoch.

**Cost:** A book and a record at protocol level 7.

**Test:** `test_alerts_and_a_pipe_go_on_through_a_restore` in `tests/backup/test_lineage.py`
