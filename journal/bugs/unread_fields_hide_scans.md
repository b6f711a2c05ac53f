# unread_fields_hide_scans

**Found by:** a model testing exporters, with `ingest --dry-run` on hand-written rows.

**How it showed:** All 100 probes of a scan were left out as replies, with exit code 0.

**Causes,** from reading the code:

- nProbe, closed ports: a two-way record has SYN, RST and ACK with `IN_PKTS` 1. `read_flags` takes SYN and ACK in one packet for a reply. `OUT_PKTS` and `CLIENT_TCP_FLAGS` are not read.
- AWS Network Firewall and tshark, SYNs from a port of a lower class: `event.tcp.tcp_flags` and `tcp.flags.syn` are not read, so the ports decide. With `tcp.flags`, tshark's 100 count.
- iptables and ufw, UDP from port 53: `LEN` is not read, and [a run of probes](udp_scan_from_53_is_dropped.md) is known by its sizes.

**Fix:** these fields, and their like in other exporters, [are read](../exporters-fields.md).

**Test:** the cases of `tests/support/exporter_rows.py`, in `tests/exporters/test_exporter_fields.py` and `tests/exporters/test_exporter_upgrade.py`.
