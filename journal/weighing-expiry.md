# Newer traffic must outweigh what it expires

Up to 0.6.0 the window ended at the newest bin that passed a bar, and the history followed it. The bar took no account of what the move would delete. It fell a
hundredfold when the cluster was full, and stray bins lowered it further. A full cluster also dropped a bin by the clock alone. Each of these deleted acknowledged rows.

[gaps-and-pressure.md](gaps-and-pressure.md) adds to the rule below, and replaces the move by one bin in each bin's time.

## The rule

`engine/window/traffic.cc` gives each bin a weight:

| The bin has | One of its cells outweighs |
|---|---|
| 10 cells, and 1% of the mean of such bins | 500 older ones |
| only the 10 cells | 100 |
| fewer | 1 |

The window may end at a bin if that and the later ones outweigh a mean bin, and also all that would leave the window and the history. A later bin lends no more than
the bin's own weight, so a burst far ahead does not vouch for a stray in between. A steady feed passes easily, and a feed that has become a thousand times lighter lags by ten bins.
A jump past a history of 720 bins needs about one and a half bins. The history's cells are estimated from the ledger's packs and late stripes, each spread evenly over its times.

The weights are a judgement, and were not measured on real faults. Any rule that lets a feed resume after a long pause also follows enough rows with a wrong date.

A version's stored start decides all deletion, also in `HistoryBook::note_version` and for cursors, so those needed no change. The dropping of the far future had its own
guess: a dozen strays before clocks that were all wrong made everything else the future. The rest must now have one cell for every 100 that are dropped.

## A full cluster

Its bar is the same, so it has to see more of the new traffic than it did.

- The reserve takes batches of bins after the window up to 5% of the window's cells for each. It had divided that among the bins and the nodes, and stopped at one window of bins.
  With no such cap, a full cluster in the simulation took the whole of a small feed.
- Batches that the reserve refuses count by their different cells (`intake/refused_cells.h`). Counting entries or batches would let a sender's retries, or one flow that
  is repeated, add up to real traffic. Only batches whose median row is after the window count, so strays among refused old rows do not.
- A batch that is refused before it is read counts by its first rows. A binary one has its times last, so it tells nothing if even its body does not fit. Its sender must split it, as the 429 says.
- A sender that waits shows one batch, and that and the reserve may be under 1% of a huge bin. So while 10 cells of later bins are refused, the window follows by
  one bin in each bin's time. This is the one place where less than the bar expires anything. It needs later traffic to have used up the reserve, it drops only a bin that both
  the clock and those batches put outside the span, and it ends when there is room.

## What failed

I first kept the move by the clock for clusters with a history, since it only files bins. In the simulation a cluster that stayed full then ran its window past all of
its logs, and the next real bins went to the history unmodelled. So only traffic moves the window now.

Moving the window on a low bar and the history on a high one has the same fault: a window at a stray's date models nothing, and only a change of flags brings it back.
