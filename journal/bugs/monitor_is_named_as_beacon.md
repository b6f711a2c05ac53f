# monitor_is_named_as_beacon

**Found by:** a model testing clients.

**How it showed:** A monitor was named and counted in another host's beacon.

**Cause:** Only whole findings were dropped.

**Fix:** Callers are dropped one by one, before the sum.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
