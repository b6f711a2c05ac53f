# A scan that looks like ordinary use can leave the list

- **Found by:** The model that designed [held scans](../held-scans.md).
- **How it shows:** A scattered scan with uneven counts ends when more traffic spoils its ratios. A sweep ends once it has called its hosts heavily in twelve bins.
- **Cause:** The first has the cells of a client's first hour, and the second those of a monitor.
- **Tried:** Holding every scan was built, and kept a proxy, a monitor and two clients on the list. That page has the options.
- **Fix, in part:** A sweep passes for a monitor only if it goes on with [most of its hosts](sweep_drops_victims_it_then_attacks.md).
- **Still open:** The rest. `Held.AMonitorsFirstRoundDoesNotStay` demands an end for a round of port 22 and twelve hours of heavy calls. Password guessing on all of those hosts gives the very same cells, so no rule on cells can tell the two apart.
- **Test:** `Held.DISABLED_AScanWithUnevenCountsStays` and `Held.DISABLED_AScanThatGoesOnAtAMonitorsPaceStays`.

That was 0.7.0. [A judgement changes only a score](../only-the-score.md) has what 0.8.0 does.
