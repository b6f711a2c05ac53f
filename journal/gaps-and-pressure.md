# Gaps in the traffic, and a full cluster that deletes nothing

[Weighing](weighing-expiry.md) left three faults, which testers showed. 20 misdated rows outweighed ten hours. The same strays paid for one bin after another. And a collector that
waited at a refused batch never got on.

## A gap

One weight cannot serve both cases. The next bin must move the window early in its hour, so that needs a high one. A jump deletes many bins at once, and needs a low one.
So `follow` in `engine/window/traffic.cc` walks the end from one real bin to the next, and weighs each step by the bins that it passes. A step over two or more idle bins also needs one of these:

- as many cells as would go;
- an eighth of them, in bins that have half of the old bins' cells each;
- over two bins of 10 cells for each bin that would go, so that a lighter feed expires too.

A feed that resumes after a month would then hold 90 more hours before a history of 720 went. Two things prevent that. The window is weighed only against its own cells, and the
history's end follows by the record `EndHistory`. And until either has crossed, each whole new bin expires one old bin.

A first form took one idle bin for a gap, and an existing test with uneven hours stalled on it. Letting new cells delete as many old ones was dropped on paper, since one misdated hour would cost a real one.
So was trusting rows that are dated now, since that is what a wrong date among old logs most often is. The figures are a judgement, and were not measured on real faults.

## Pressure

0.6.0 moved a full cluster's window by the clock. That was right but for the deletion. Now the bins are filed, even where no history was asked for, and stay until traffic expires them.
The waiting batch then goes in as late rows. It happens only while batches are refused, and the window never starts after the traffic's end, which is what the earlier try at this lacked.

## Tests that changed

Three tests of 0.6.0 ended their findings by a few rows after a gap, which is the very input that must now delete nothing: 23 cells expired 300, and 200 expired 2,300.
They now send a whole bin, and demand the same. They are `test_findings_keep_their_ids_through_a_lost_disk…`, `test_updates_keep_the_readers_place…` and `test_a_hosts_page_shows…`.

## What is left

- Enough rows with a wrong past date are the same input as newer logs, which may be loaded in any order. One collector of several passes for the feed if it has a third of the traffic, or has been wrong for twice the history's length. On a live feed the nodes' clocks stop it.
- A whole misdated bin can move a short window, and the real rows then go to the history unmodelled. With eight stored bins or fewer, it expires them.
- A cluster whose disk is full waits for the operator if it is shown no later traffic, or too little after a gap.
