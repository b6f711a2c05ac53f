# beacon_with_pauses_is_missed

**Found by:** a model testing findings as an analyst.

**How it showed:** A beacon whose host was off at night ended on its second day.

**Cause:** Empty bins counted against a fibre.

**Fix:** Only bins with flows are judged.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
