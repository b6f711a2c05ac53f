# A distributed scan ended when it drew its shares anew

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** Ten sources shared out 200 hosts differently in each of eight passes, and the finding ended.
- **Cause:** Over the window each source had most of the targets, at odd times, as a pool's client has.
- **Fix:** Such sources are a scan if they covered three quarters of the targets with at most 1.4 tries each, where chance takes 1.85. A listed scan is also held.
- **Cost:** Workers keep the irregular shares too, if their counts are even.
- **Test:** `Escalation.ADistributedScanIsListedThoughItsSharesAreDrawnAnew` and `Held.AScanStaysWhateverTrafficFollows`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
