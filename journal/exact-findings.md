# Counting findings by the rules

A model that tested findings as an analyst showed that they differed from the cells in a dozen ways. There were four causes.

**Parts were cut before they were added.** Each tile of a split source sent its 32 widest fans, and the root took the sums for whole.
Now a worker that holds a share *p* of the source names whatever has *p* times a scan's fibres. The shares add up to one, so some worker names every target.
All workers then count the named targets, the root judges, and all list the labels of what it chose. We did not send each block's fibres to one worker,
which is simpler, because every full survey would then move all cells of the heaviest sources. Nor did we add up a sketch, whose size grows with the source on every worker.
A tiny share names ordinary traffic too, so targets with under 8 fibres on a worker are capped. The manual lists that limit.

**Rules were applied to samples and to sums.** A full survey passed over destinations that looked popular in its first tiles, and stopped at 50 strangers.
It now counts all callers of all destinations, and reads the suspects' cells again for their steady callers. The limit of 8 flows a cell was held against the mean of a whole port.
It is now held against each fibre, so that a file server neither hides a sweep nor joins it, even inside the swept block. Monitors are dropped caller by caller, and
known-good sources before anything is counted.

**Steadiness was not the manual's.** It counted empty bins against a fibre, and excused both its first and last bin. Now only bins with flows are judged, and only a low last one is excused.
The counts 4, 13, 11 used to be a beacon, but nothing tells them from the visit 1, 20, 20. So a beacon that begins in mid-bin is listed late in its fourth bin, and not in its third.

**A finding kept too little for filters.** It now has a `Detail`: its hosts and ports as packed ranges, and each caller's figures. Format 4 has no place for that, so it travels in a new record
and lies beside the book in a snapshot. While some worker may be of 0.4.0, surveys use the old messages and record no detail.

## Monitor or repeated scan

The cells cannot tell them apart for certain, and a missed scan is the worse mistake. So only a fibre on the port of a monitoring protocol that has been steady for 12 bins, at 4 flows or more, is taken for a monitor's.
Any other scan that comes back stays listed for good. The manual had promised that any second round ends the finding, which would let a scanner hide by scanning twice.

## Cost

The unstated cap of 50 strangers had kept large, ordinary fleets off the list. Without it, one seed of the standard stream at 100 million nonzeros lists [two or three of them](bugs/large_fleets_are_listed_as_beacons.md) beside its six beacons.
We keep the manual's rule, because the cap also hid any botnet whose server had 51 other fibres, and a fleet's server is easily marked as known good.

In three runs of `survey_bench 30000000` on a busy machine, a full survey took 56 to 68 ns a cell, against 49 to 70 before. Quick surveys took 23 to 31 ns an entry, against 21 to 22.
The accuracy at a billion nonzeros was not measured again. A split source with a scan is read three times, and details may add 80 MiB to the ledger.
