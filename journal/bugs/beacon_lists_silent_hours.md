# beacon_lists_silent_hours

**Found by:** a model testing findings as an analyst.

**How it showed:** `hours` had bins with no flows.

**Cause:** A caller kept only its first and last bin.

**Fix:** It keeps all, as ranges.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
