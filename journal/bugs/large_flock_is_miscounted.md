# large_flock_is_miscounted

**Found by:** a model testing findings as an analyst.

**How it showed:** A beacon counted the flows of 1,024 callers, and vanished when those were hidden.

**Cause:** Callers were cut before the sum.

**Fix:** All callers are summed. The strongest 16,384 are kept with their figures, and the others as addresses.

**Test:** `tests/findings/test_finding_rules.py`, which compares every finding with `tests/finding_rules.py` on one node and on three. `Survey.KeepsABeaconWhoseOnlyCallerLeftIsOneOfTheWeakest`.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
