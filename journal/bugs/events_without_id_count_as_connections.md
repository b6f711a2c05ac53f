# events_without_id_count_as_connections

**Found by:** a model testing the clients

**How it showed:** Rows of Zeek's `tunnel.log` and `weird.log`, and a Suricata `drop`, were stored as flows.

**Cause:** An exporter was known by `uid` or `flow_id`, which a record that belongs to no connection lacks.

**Fix:** More marks, each a member of such a record. Zeek's names for the ends cannot be the mark, since people use them
in tables of their own.

**Test:** `tests/exporters/test_exporters.py`, "records that belong to no connection".
