# asa_quiet_hour_counts_connections_twice

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** With 70 quiet minutes between two logs that were sent one by one, 20 open connections counted twice.

**Cause:** A log was taken to follow another only within an active timeout, which a firewall's events do not have.

**Fix:** A packet filter that logs beginnings may be silent for a day. The [rule for teardowns](asa_backfill_counts_open_connections_twice.md) covers longer pauses and changed flags.

**Cost:** A connection that was built in a log which is never sent, between two that are, does not count.

**Test:** `test_connections_stay_open_through_quiet_hours` in `tests/ingest/test_ingest_asa.py`.
