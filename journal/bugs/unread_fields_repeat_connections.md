# unread_fields_repeat_connections

**Found by:** a model testing exporters, with `ingest --dry-run` on hand-written rows.

**How it showed,** with causes from reading the code:

- A second router's copy counted. IPFIX's `exporterIPv4Address` and nProbe's `EXPORTER_IPV6_ADDRESS` are not read as observers.
- A connection that Azure logged at both interfaces counted twice. Its records are never tied together.
- A TCP connection with a short exchange each minute counted in each of Argus's 100 reports. `State` is not read.
- Replies and repeated SYNs counted behind an iptables prefix with no space at its end. `DROPIN=eth0` hides `IN`, by which the exporter is known.

**Fix:** these fields, and their like in other exporters, [are read](../exporters-fields.md).

**Test:** the cases of `tests/support/exporter_rows.py`, in `tests/exporters/test_exporter_fields.py` and `tests/exporters/test_exporter_upgrade.py`.
