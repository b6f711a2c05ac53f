# known_good_scanners_hide_real_findings

**Found by:** a model testing findings as an analyst.

**How it showed:** Known-good scanners hid a real scan and a real beacon.

**Cause:** The list was applied only to a survey's result.

**Fix:** The root gives the list to all workers, which skip those sources.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three. `Survey.CountsKnownGoodSourcesForNothing`.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
