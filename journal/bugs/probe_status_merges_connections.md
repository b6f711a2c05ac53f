# probe_status_merges_connections

**Found by:** a model testing logs.

**How it showed:** Of 100 probes whose `status` was `open` and `closed` in turn, 50 were stored.

**Cause:** The two words passed for a start and an end.

**Fix:** With no source port and no id, `open` or `connected` in a column such as `status` or `port_state` begins nothing. In `event` or `conn_state` it still does.

**Cost:** A log of real events in just that shape counts both.

**Test:** The cases of `open and closed` in `tests/exporters/test_exporter_records.py`.
