# A nightly job stayed a scan

- **Found by:** A model testing the holds of scans.
- **How it showed:** Ten backup servers, each with its own 20 hosts and 30 flows a night, stayed a distributed scan for 14 nights, above a real scan. 0.6.0 ended it.
- **Cause:** A survey saw the first call of each host. First calls have even counts, so the scan was firm, and its hold then took any number of flows.
- **Fix:** A hold leaves out the fibres of a job. Those have 4 flows in their first bin and on a later day, or in their first six hours and on two later days. A distributed scan loses a share that is mostly such fibres, unless they are even and stay light.
- **Cost:** The job is listed until its second or third night. An attack with the same cells ends. A job whose first night is light stays listed.
- **Test:** `Held.TheFirstCallsOfANightlyJobDoNotStay`. `Held.AScanThatReturnsOnLaterDaysIsNoJob` guards against the opposite error.
- **What failed:** At first a job of 7 flows a night passed for retries if its first calls had a bin to themselves.

[Held scans](../held-scans.md) has the design.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
