# beacon_with_many_callers_is_missed

**Found by:** a model testing findings as an analyst.

**How it showed:** Half of 20 like beacons were missed.

**Cause:** The rule was applied to the first tiles alone, and had an unstated cap of 50 other fibres.

**Fix:** A full survey counts all callers of every destination.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
