# A second port hid a slow scan

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** A scan of ten hosts an hour, with two flows each, ended when it took a second port.
- **Cause:** A slow port with several flows a host passed for a client's, and counted only by itself.
- **Fix:** That holds only if the counts vary from host to host. A listed scan is also held.
- **Cost:** A slow scan of several ports with random counts still passes for a client.
- **Test:** `Escalation.AScatteredScanIsListedAtAnyPaceOnAnyPortsAndInAnyCompany` and `Held.AScanStaysWhateverTrafficFollows`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
