# large_scan_is_undercounted

**Found by:** a model testing findings as an analyst.

**How it showed:** A scan of 1,000 ports of a /24 was listed with 401 ports and a sixth of its flows, and a busy source's sweep was missed.

**Cause:** Each tile of a split source reported only its 32 widest fans.

**Fix:** Workers name suspect targets, and all then count those.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three. `Survey.CountsAWideScanAndAHiddenSweepOverManyWorkers`.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
