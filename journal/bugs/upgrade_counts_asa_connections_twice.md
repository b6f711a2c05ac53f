# upgrade_counts_asa_connections_twice

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** The first log after an upgrade counted again the 20 connections that were built in the last log of 0.6.0.

**Cause:** As in [upgrade_refuses_live_asa_log](upgrade_refuses_live_asa_log.md): no old cursor had this run's flags. The unit test made its old cursors with the new code, and missed it.

**Fix:** The same. The test now has a cursor that 0.6.0 wrote.

**Cost:** None.

**Test:** `test_a_log_that_0_6_0_read_otherwise_goes_on` in `tests/ingest/test_ingest_asa.py`.
