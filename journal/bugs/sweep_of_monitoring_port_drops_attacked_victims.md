# A sweep of a monitoring port lost the victims that it attacked

- **Found by:** A model testing findings.
- **How it showed:** A host swept port 161 of 250 others, and then sent 50 flows to each of 10. Just those left the finding.
- **Cause:** Such a sweep may be a monitor's first round, so it is provisional. [The earlier fix](sweep_drops_victims_it_then_attacks.md) gave lost labels back only to firm scans.
- **Fix:** A provisional scan keeps its labels too, for as long as the survey finds it. It ends as before.
- **Test:** `Held.ASweepOfAMonitoringPortKeepsTheVictimsThatItAttacks`, which failed before.
