# A scan of port 53 hid that of another port

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** A scattered scan of port 22 ended when its source tried the same hosts on 53.
- **Cause:** Probes on 53 and 123 are never a scattered scan, so they counted against the other ports' share.
- **Fix:** Even probes on an everyday port count for neither side. That also covers web probes with three flows each. A listed scan is also held.
- **Cost:** A resolver that spans tiles is now counted in each full survey that it changes in.
- **Test:** `Escalation.AScatteredScanIsListedAtAnyPaceOnAnyPortsAndInAnyCompany` and `Held.AScanStaysWhateverTrafficFollows`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
