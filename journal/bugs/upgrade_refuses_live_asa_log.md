# upgrade_refuses_live_asa_log

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** An ASA's log that 0.6.0 had begun was refused as sent with other flags, and its new rows were never sent.

**Cause:** Cursors store a hash of the flags, whose text had a comma for each role of a column. A new role changed it. A comment called that harmless, which it is only while no rule changes.

**Fix:** The text has 28 places for columns, as in 0.6.0, however many roles there are.

**Cost:** Rows above the cursor stay as 0.6.0 sent them.

**Test:** `test_a_log_that_0_6_0_read_otherwise_goes_on` in `tests/ingest/test_ingest_asa.py`.
