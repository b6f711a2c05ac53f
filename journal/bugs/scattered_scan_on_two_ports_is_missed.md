# A second port hid a scattered scan

- **Found by:** A model testing the findings of 0.6.0 on a real cluster.
- **How it showed:** A scan of 7,000 hosts on port 23 ended after 3,000 more on 2323.
- **Cause:** One port had to have three quarters of the source's fibres, and a majority vote nominated it.
- **Fix:** Up to 16 ports that each look scanned make that share together, and the source's port scan does not count against them. Ports with even probes of the same hosts count as one, which the least hash of their hosts tells. Exact counts by port replace the vote.
- **Cost:** A hash table takes the place of a counter for each fibre.
- **Test:** `Escalation.AScatteredScanStaysWhateverScansFollow` and `Escalation.AScatteredScanStaysWhenItTakesDozensOfPorts`.
- **What failed:** Any number of ports was considered and not built. The harmless proxies and gateways of the tests have the very same cells, with 24 and 60 ports. The first rule listed the demo's busiest client, which meets a few strangers a bin on each of four ports. Such a trickle, with several flows to a host, now counts only by itself. The table of false alarms was made before that narrowing.

[More attack](../more-attack.md) has the design, and the counts of false alarms.
