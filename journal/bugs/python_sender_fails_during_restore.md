# python_sender_fails_during_restore

**Found by:** a model testing the fixes of restores

**Showed:** A running Python sender raised 421 at once during a restore. No release had this.

**Cause:** A cluster inherits its lineage only at the end of a restore, and the client gave up once all nodes had said 421.

**Fix:** A batch is tried again after 421 until the patience ends, as in `ingest`.

**Cost:** A sender whose cluster is gone for good learns that later.

**Test:** `test_a_python_sender_waits_for_a_restore` in `tests/backup/test_lineage.py`
