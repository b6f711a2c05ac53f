# ordinary_traffic_counted_in_host_scan

**Found by:** a model testing findings as an analyst.

**How it showed:** A sweep named its source's ordinary destinations, and swallowed its beacon.

**Cause:** One fan held all destinations on the port.

**Fix:** A scan is only the probes in the blocks that met the rule.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
