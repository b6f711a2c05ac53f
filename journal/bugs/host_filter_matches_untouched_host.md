# host_filter_matches_untouched_host

**Found by:** a model testing findings as an analyst.

**How it showed:** `host=` gave a scan for a host that it never touched.

**Cause:** It matched whole blocks.

**Fix:** A finding keeps all its hosts, as packed ranges.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
