# two_asas_in_one_log_count_a_teardown

**Found by:** a model testing the fixes of `ingest`. No release had it.

**How it showed:** A connection through two ASAs that log to one file counted three times, if the second tore it down first.

**Cause:** Only the last connection between two ports is remembered. After its end, a teardown with another id was a new one.

**Fix:** No teardown counts between ports whose last connection had a `Built`. A count of the open ones would not do, since permits merge two firewalls' connections.

**Cost:** As in 0.6.0, a later connection between the same ports whose `Built` was lost does not count.

**Test:** `test_a_connection_counts_once_for_each_firewall_that_builds_it` in `tests/ingest/test_ingest_asa.py`.
