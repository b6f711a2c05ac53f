# hidden_caller_credited_to_other

**Found by:** a model testing findings as an analyst.

**How it showed:** With one caller hidden, the other got 14,448 flows where it had sent 48.

**Cause:** Hiding erased only labels.

**Fix:** A beacon keeps each caller's figures, and is summed again.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
