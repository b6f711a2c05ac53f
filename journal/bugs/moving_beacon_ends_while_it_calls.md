# A moving beacon fell apart

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** A beacon with four addresses ended after 32 hours, and four untriaged findings took its place.
- **Cause:** An address with eight even bins counted as a beacon of its own.
- **Fix:** The addresses of a listed moving beacon stay its candidates. Timers that run side by side are no longer joined in their sixth and seventh bins, since they would now stay so.
- **Cost:** Each full survey reads the sources of the listed moving beacons. If all of those 32 hours come in one batch, there are four findings.
- **Test:** `Held.AMovingBeaconStaysOneFindingAsItsAddressesBecomeTimers` and `Held.TwoBeaconsOfOneHostStayApart`.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
