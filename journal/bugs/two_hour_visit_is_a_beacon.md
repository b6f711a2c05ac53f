# two_hour_visit_is_a_beacon

**Found by:** a model testing clients.

**How it showed:** The counts 1, 20, 20, 1 were a beacon.

**Cause:** A low first and last bin were excused, and two bins were then enough.

**Fix:** Three bins must keep the pace, and only the last is excused.

**Test:** `Survey.FindsABeaconThatBeganInMidBinByItsFourth`. It replaces a test that took 4, 13, 11 for a beacon, against the manual.

[Counting findings by the rules](../exact-findings.md) has the reasoning and the cost.
