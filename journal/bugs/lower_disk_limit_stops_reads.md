# lower_disk_limit_stops_reads

**Found by:** a model testing storage

**How it showed:** With `--disk-limit-mb` below a folder's size, every read got 503.

**Cause:** The limit refused the control log room, so no vote could be stored.

**Fix:** The control files count against the limit, and are never refused by it.

**Test:** `tests/operations/test_folder.py`, `RealEnvTest.AVitalFileCountsAgainstTheQuotaAndMayPassIt`.

**Cost:** A folder may pass its limit by the growth of the control log.
