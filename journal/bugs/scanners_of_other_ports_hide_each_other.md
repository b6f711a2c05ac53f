# Scanners of different ports hid each other

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** Ten sources tried the same scattered hosts, each on its own port, and none was listed.
- **Cause:** Five kinds of probe made a host busy, and each port was a kind.
- **Fix:** A busy host must also have a heavy cell, or different counts on one port. Three counts on an everyday port make it busy by themselves, as they did in 0.6.0. A listed scan is also held.
- **Cost:** Four bytes for each destination, from two.
- **Test:** `Escalation.AScatteredScanIsListedAtAnyPaceOnAnyPortsAndInAnyCompany` and `Held.AScanStaysWhateverTrafficFollows`. `Sites.LightClientsMakeAHostBusyButSingleProbesDoNot` replaces a demand of 0.6.0, that twenty sources with one flow to each of the same 300 hosts make those busy. That demand was this bug: those are the cells of twenty scanners of port 443, and they hid a scan of port 23. The new test has the same twenty clients with one to three flows, and demands that they make the hosts busy for their own site only.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
