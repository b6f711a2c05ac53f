# Expiry is decided once, and checked again

## The problem

Four scripts lost acknowledged rows on 0.8.0, and two kept hours that were due. Each decision had seen a part of the facts: the window without the history, the applied cells without the admitted ones, or another cluster's flags. The tests of [the two clocks](two-clocks.md) were scripted, and tidy.

So there is now an independent judge: `TimelyExpiry.NoBinGoesEarlyAndNoneStays`. It draws old logs with busy stretches, heartbeats and silences, repeats and shuffles their batches, restarts nodes, and moves every third seed to another cluster through a backup. It knows only the manual's rule, the acknowledgements and a query by hour. **The code of 0.8.0 failed 20 of its 40 seeds.** All 40 pass now, and so did 500 more.

## One account

A bin has traffic if it has ten cells. That is all: the rule for trickles is gone. It took a light bin for traffic if no earlier one was heavier, so its verdict followed the order of arrival, and the book kept it for good. What it was for, the guarding of a feed that never has ten cells, now follows from treating all that is stored before the first traffic as waiting at a gap.

`take_account` in `gaps.cc` lists the window, the packs and the late stripes once, and both the notes and the gaps come from it. Two packs may hold the same cells, so a bin's count is their maximum. A sum made two copies of a heartbeat of eight cells close a gap.

A book of 0.8.0 may hold wrong verdicts. At level 9 it forgets them all and keeps the dates, and the root reads each pack's list of bins once.

## Batches that come meanwhile

A deletion takes from a second to many minutes, and batches are admitted all the while. Only a *new* bin in the doomed range matters: late rows of a bin that is due may go with it.

| Option | Why it lost |
|---|---|
| The check looks at the pending stripes' first and last times | It misses what is admitted after the check. And a log with a row of 1970 in every batch would never get a window |
| The ledger voids the move when such a stripe is admitted | The workers may have dropped cells already, so it takes a new attempt. With only a stripe's bounds to go by, that log would restart the workers for ever |
| The node that takes a batch announces its new bins | A further round of consensus for each bin of a load, and a record as large as a batch of garbage dates |
| Such a batch is counted as outside at once | If the move is then abandoned, the rows are stored after all, and a sender who believes the count sends them twice |
| **The root records its plan, and later batches wait for the outcome** | Chosen |

`PlanExpiry` closes the range. As it is applied, the ledger looks at the stripes that the root had not counted. If one may have a new bin in the range, the plan is not approved, and the root decides again two seconds later, with that stripe counted. Stripes from after the closing cannot hold it up a second time, since their acknowledgements wait instead: until the bin is gone, and counted as outside, or until the root has noted it and keeps it. The node that takes a batch knows its exact bins, so a live feed never waits.

The history's end moves only as far as a plan is approved, and a change of retention voids the plan. That closed a race that no script had shown: an end that was chosen for a long history, and applied just after it was shortened.

The first four options were weighed on paper. The cost is one small record for each move.

## A restore

`Restore` now sets the cluster's own retention in the same record. The judge then found a second loss, with equal flags: a backup that had lain for longer than the history lost its waiting bins at once. That defeats a restore that is to undo just such a deletion, so old logs count as arriving with the restore. Bins of a live feed keep their dates, or each restore would stop expiry for a month.

## What I got wrong

- I took the later of a restored bin's old date and the clock. Seven seeds then kept their bins, because the first cluster's clocks had been 13 hours ahead. The root now dates them.
- With no busy bin at all, a lone row before a trickle then waited with the trickle, which an older test of `ingest` showed. The first window passes such strays.
- The first idle bin after a run could still end the span, if two packs made it look busy.
- I counted all light bins before the first traffic towards the ten cells that make them wait. A log that begins with a few long connections in each of three hours then held up a whole load, which four older scenarios showed. Only bins with a gap after them count.

## Two live clusters

An original that was only cut off goes on acknowledging after a restore has been promoted. While the cut lasts, that cannot be mended. Take two runs in which the original and its senders are cut off from the operator. In one the operator does nothing, and in the other promotes a restore. The original gets the same messages at the same times in both. In the first it must acknowledge, since all of its nodes are up. So it does in the second. A lease from a third party would tell the runs apart, but would stop a healthy cluster whenever that party is out of reach, and the party would have to outlive the disaster.

After the cut has healed it is decidable, and is not done. Two ways were considered:

- **A client that has met the promoted cluster tells the original.** Any collector's token could then stop a cluster for good, with one header.
- **The promoted cluster keeps calling the original's addresses.** It would need the original's keys, which a restore need not have, and a new way to stop a cluster from outside. Its old addresses may also be another cluster's by then. We built it, and [took it out again](bugs/two_live_clusters.md).

What limits the harm is already there: `promote` refuses while the original answers, a client that has met the promoted cluster never goes back, and it sends what that cluster lacks. `test_a_replaced_original_takes_no_batch` is expected to fail.
