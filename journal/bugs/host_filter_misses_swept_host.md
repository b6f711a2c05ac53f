# host_filter_misses_swept_host

**Found by:** a model testing findings as an analyst.

**How it showed:** `host=` gave nothing for most victims of a wide scan.

**Cause:** It knew only 256 hosts and 256 blocks.

**Fix:** A finding keeps all its hosts, as packed ranges.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
