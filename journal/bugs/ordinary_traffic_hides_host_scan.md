# ordinary_traffic_hides_host_scan

**Found by:** a model testing findings as an analyst.

**How it showed:** A sweep ended once its source used a file server on the same port.

**Cause:** The limit of 8 flows a cell was held against the mean of the whole port.

**Fix:** Each fibre is judged by itself.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
