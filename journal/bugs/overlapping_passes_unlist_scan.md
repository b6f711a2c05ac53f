# Retries hid a scan

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** A scan of 100 new hosts an hour ended when it tried each again an hour later.
- **Cause:** No bin was a pass, since each was half fresh and had few of all hosts.
- **Fix:** Even probes also count if they are tried again alike: equally often, or after the same delay. A listed scan is also held.
- **Cost:** Three small histograms for each port that is counted.
- **Test:** `Escalation.AScatteredScanIsListedAtAnyPaceOnAnyPortsAndInAnyCompany` and `Held.AScanStaysWhateverTrafficFollows`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
