# Small attacks of large sources go unlisted

- **Found by:** A model comparing the list with `tests/finding_rules.py`.
- **How it showed:** The list differs from the rules for spread sources, for sources with over 8,192 fibres, for a moving beacon among many erratic fibres, and when memory is short.
- **Cause:** Moving beacons and shares need all of a source's fibres in one place, so they have a bound. The search for a steady subset is greedy.
- **Fix, in part:** A large source keeps the fibres that may be a beacon's addresses, up to 8,192 of those. A listed scan or moving beacon is [counted again](../held-scans.md) whatever the size of its sources.
- **Second fix:** A share of a network depends only on the source's fibres on that port. So a large source also keeps those of its ports with up to 512 fibres. Its share of one host would need over 256 ports, which is a port scan by itself.
- **Cost:** A large source that spans workers sends both sets of fibres to the root, up to 8,192 of each. This was not timed. The public captures and `hunt` with seed 511 list as many findings of each kind as before.
- **Still open:** A large source opens no distributed scan on a port where it has more, nor at all if its ports take more room than 8,192, counting 512 at most for each. Those shares would have to be nominated and measured as scans are. The search for a steady subset is still greedy, and clues are still dropped when memory is short.
- **Attempt:** A large source dropped its ports with one fibre. That listed the scan whose sources use 9,000 ports once each, but not one whose sources use 2,250 ports four times (`Escalation.DISABLED_ADistributedScanIsListedThoughItsSourcesRepeatThousandsOfPorts`). A source is read in parts, so the rule can also drop fibres of a real share. It was not kept. Nothing was tried for busy ports or short memory.
- **Test:** `Escalation.AMovingBeaconStaysWhenItsSourceScansThousandsOfPorts`, `Escalation.ADistributedScanIsListedThoughItsSourcesAreLarge` and `Held.ALargeSourceThatSpansWorkersJoinsADistributedScan`. `Escalation.DISABLED_ADistributedScanIsListedThoughItsSourcesUseThousandsOfPorts` shows what is open.

[More attack](../more-attack.md) has the design, and the counts of false alarms.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
