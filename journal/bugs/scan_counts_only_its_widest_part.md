# scan_counts_only_its_widest_part

**Found by:** a model testing findings as an analyst.

**How it showed:** `counts` had 100 destinations beside 200 listed ones.

**Cause:** The count was that of the widest fan.

**Fix:** Distinct labels are counted over all fans.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
