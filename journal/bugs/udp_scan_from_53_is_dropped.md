# udp_scan_from_53_is_dropped

**Found by:** a model testing logs. It is [what was left of K11](files_are_read_right.md).

**How it showed:** UDP flows with a payload, from port 53 to many high ports of one host, were left out as replies.

**Cause:** The ports' classes decided for a flow with no opposite. One such row does equal a name server's answer whose request took another route, and neither their number nor the share of paired replies parts the two.

**Fix:** A run of them differs (`parsers/volleys`). Answers vary in size, and clients pick at least half of their ports from 32768 up. A datagram with no opposite scores 1 for its source and port if it has the size of the one before, and a new target that fits a scan: a port below 32768, the same port of another host, or any port once the run has hit one below 512. One that does not fit costs 8. At 20 the run counts. Each row that fits waits for 5 s of the log's time or for its opposite, so a scan's first rows count too.

**Cost:** A follower holds the rows behind such a datagram until the log has gone on by 5 s. Twenty equal answers in a row to a gateway's low ports, with no requests in the log, pass for a scan. NTP's do not. The real nfdump capture gives the same flows as before.

**Still left out:** a scan of only ports from 32768 up, whose rows equal those of a client that asks one question again and again. So are one of under 20 probes, the first 20 of a slow one, one whose probes vary in size, and one in a log with no byte counts.

**Tests:** `test_a_scan_with_a_payload_from_port_53_counts` and those below it in `tests/exporters/test_exporter_records.py`. `test_a_scan_of_ephemeral_ports_from_port_53_counts` is expected to fail.

**Fixed in 0.8.0.** What was left out is stored as [unsure rows](../unsure-rows.md), with its ports. It cannot count: `test_answers_whose_requests_took_another_route_are_no_scan` has the same rows as a scan of ephemeral ports.
