# asa_backfill_counts_open_connections_twice

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** Sending `asa.log` and then `asa.log.1` counted each connection across the rotation twice.

**Cause:** Since [lone teardowns count](asa_teardowns_alone_give_nothing.md), the newer log counted those whose `Built` lay in the older.

**Fix:** Where an ASA logs beginnings, the teardown of a connection from before the first row in sight is left out, with or without cursors. It waits until the next connection shows whether the ASA does. Looking for later cursors would not do, since they cannot say which connections their logs counted.

**Cost:** As in 0.6.0, a connection that was open before the first log ever sent does not count. A follower of teardowns alone holds its first rows until a connection has begun and ended, or for 256 rows.

**Test:** `test_logs_are_sent_in_either_order` in `tests/ingest/test_ingest_asa.py`.
