# An upgrade made false alarms firm

- **Found by:** A model testing the holds of scans.
- **How it showed:** A client that 0.6.0 listed for the moment, and a false distributed scan across two sites, stayed for good after an upgrade.
- **Cause:** A finding that was stored with no `standing` was read as firm.
- **Fix:** Such a scan is read as provisional, also from format 5, and a provisional port scan is not held. The first survey in which it meets today's rule decides its standing.
- **Cost:** A firm scan takes a few more bytes. A real scan ends if its ratios are spoilt before the first survey after the upgrade, as it would in 0.6.0.
- **Test:** `Held.AScanOfAnEarlierReleaseIsHeldOnceItHasMetTodaysRule`.
- **What failed:** `BookTest.InheritsTheFindingsOfFormat5WithTheirIds` then saw a change in every survey, since it left out `format5::reduce`, which the engine calls. It now calls that too.

[Held scans](../held-scans.md) has the design.
