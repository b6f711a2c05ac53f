# A user's visits hid a light beacon

- **Found by:** A model testing the fixes of the findings.
- **How it showed:** Beacons of 4 to 8 calls an hour to popular servers went unlisted after 96 hours, if 8 bins had 20 more flows. 0.6.0 listed 18 of 20.
- **Cause:** To keep light clients out, 95% of all bins had to be near the median.
- **Fix:** Bins that no light client could reach do not count against that share. A variance far below a client's, or a count that never falls short, will also do. It lists 18 of 20 again.
- **Cost:** A few more light clients pass by chance.
- **Test:** `Lookalikes.AUsersVisitsDoNotHideALightBeaconToAPopularServer`.
- **What failed:** Without the test of variance it listed 16 of 20.

[Held scans](../held-scans.md) has the design, and the counts of false alarms.
