# An attack after a sweep of two ports went uncounted

- **Found by:** A model testing findings.
- **How it showed:** A host swept two ports of 250 others, and then tried 2,000 logins on 40. The finding's flows fell from 500 to 460, and its victims' query ended before the attack.
- **Cause:** A scan was counted again only if it lost a host or a port. Here each attacked host stayed through the other port.
- **Fix:** It is also counted again if its flows fall while no bin has left, and for as long as it is held. It then takes the fibres between its hosts and ports that are no older than itself. Once its first bin has expired, such a fibre must also begin as a probe.
- **Not chosen:** To count again at every change. Each growing scan would be read two or three more times, and would take in ordinary use without any sign of an attack.
- **Cost:** A held scan is counted again by each survey, which was not timed. After an attack, ordinary use of its hosts and ports that began with or after the scan counts too.
- **False alarms:** The [three real runs](sweep_drops_victims_it_then_attacks.md#false-alarms), sent in up to nine parts, ended with as many findings of each kind as before. The scans of one host's 72 hours had 46,440 flows for 45,817, which was not traced.
- **What is left:** If the same survey sees enough new probes, or an expiry, the fall is hidden. A finding does not say which pairs it had. `Held.DISABLED_AScanCountsAnAttackThatComesWithMoreProbes` shows it.
- **Failed attempt:** Every changed scan of several hosts and ports was counted again. That test then passed, but a scan beside ordinary use had 2,600 flows for 798 (`Held.MoreProbesBringNoOrdinaryUseIntoAScan`), and `Held.ExpiryBringsNoOrdinaryUseIntoAScan` failed too.
- **Test:** `Held.AScanOfSeveralHostsAndPortsCountsAnAttackOnSomePairs`, which failed before. `Held.ExpiryBringsNoOrdinaryUseIntoAScan` guards the other side.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
