# Pollers were a distributed scan

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** Ten SNMP pollers, each with its own 20 devices, were listed above a real scan. 0.6.0 did not list them.
- **Cause:** Calls in every bin had come to count as passes, and only four flows a bin excused them.
- **Fix:** A polled fibre is no part of a share. It has three bins close together on a monitoring port, and elsewhere twelve with 1.5 flows each.
- **Cost:** A distributed scan with those very cells passes for pollers. Pollers with one flow an hour on another port are still listed.
- **Test:** `Lookalikes.PollersOfTheirOwnDevicesAreNoDistributedScan` and `Held.AMonitorsFirstRoundDoesNotStay`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
