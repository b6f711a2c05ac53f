# asa_permit_and_teardown_count_twice

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** A permit (106100) and a teardown, with no `Built`, counted as two connections.

**Cause:** A permit has no id, and was no beginning.

**Fix:** A permit begins a connection, and the next teardown between its ports ends it.

**Cost:** None.

**Test:** `test_a_permit_stands_for_one_teardown` in `tests/ingest/test_ingest_asa.py`.
