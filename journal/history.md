# A history that only the ledger knows

## The problem

`window_start` meant modelled, stored and accepted at once, in 25 files. Analysts want a day in the model and a month on disk. The month must take late rows, give every version
an exact answer, and cost next to nothing in memory, in the ledger or in a failover.

## Where late rows live

The three losers were thought through, and not built.

| Option | Why not |
|---|---|
| A second store in each worker's share, as the plan in [sealed-files.md](sealed-files.md) implied | Moves, saves, recoveries and rollbacks would each need a second case, and a backfill would lengthen every failover |
| Each round writes its late rows as an object before it publishes | One stray row would add a coded write and two control records to freshness, and make an object for each round |
| Build the whole history from the log, apart from the workers | Each entry would be applied twice, and the window's hours stored twice |
| **The ledger keeps the stripe** | Chosen |

A stripe that is admitted is already as durable as a batch. Its offer now says which times it spans. If those meet the history's, the book keeps it as a *late stripe*, and a version's history is
the packs plus the late stripes up to its own. So `window_start` still means "in the share" in all of the engine, and those files did not change. *Stored* is the version's
`history_start`, and *accepted* is the book's span as the stripe is admitted. The cost is that one late row makes a fold, and any query meanwhile, decode the whole stripe. It is folded after 5 s.

## Moving the window

1. `BeginFiling` names a snapshot's last stripe. The book collects the later stripes that meet those bins.
2. The workers write the bins as packs, and read them back. `EndFiling` adds both, and moves the span's end.
3. The refresh that expires may now move the window there.

Between 2 and 3 a bin is in both, and a version shows it only in its window. A crash before 2 forgets the filing, and one after it does not repeat it. The history's start follows real
traffic only. A full cluster's window moves by the clock, and tying the history to that would have dropped hours early.

A longer window takes its hours back through the step that used to open it. A node with no flags does not: one forgotten flag would load a month into memory.

## Keeping it flat

I first planned a list of receipts in an object. That would have hidden them from repair. Since an object can hold all workers' files, an hour is one line in the book and one receipt, however many nodes there are.
Small hours are merged within a block of up to 24 bins, and thin files are joined.

`bench/history.py` gives two clusters the same 745 hours. Each pair is one run, on a machine with a load of 30 or more, so the times are rough. Failover and restart are medians of five.
The second pair is of a build that made a pack of each hour and merged nothing, as happens with large hours.

| From 24 bins to 720 | 5 nodes, 30,000 entries an hour | 9 nodes with a file each for every hour, 4,000 entries an hour |
|---|---|---|
| A node's memory, MB | 89.3 to 90.7 | 61.1 to 62.5 |
| The ledger, kB | 78.0 to 77.9 (on one node, with 1,000 entries an hour) | 387 to 443 |
| p99 freshness, s | 0.67 to 1.19 | 0.67 to 0.63 |
| Failover, s | 1.20 to 1.22 | 0.36 to 0.47 |
| Restart of all, s | 1.33 to 1.53 | 1.47 to 1.78 |
| Disk for each further cell, bytes | 6.4 | 57 |

Three times rose by over 20%. The first pair ran in turn under different loads, and the failovers' ranges overlap, so those two may be noise. The restart rose in both pairs; I did not find why.
They seem to have been noise. The benchmark now runs both clusters side by side, and fails them in turn. On three nodes the mean freshness was the same in two such pairs. The mean failover went from 0.59 to 0.60 s
over 20 kills and from 0.66 to 0.71 s over 15, and the mean restart from 1.83 to 1.70 s over 15. Only the single worst freshness was higher in both: 0.9 against 1.1 s, and 1.7 against 2.7.

The 57 bytes are why small hours are merged: a file of 300 cells is mostly labels.

A backfill of 60M entries over 720 hours into three nodes was acknowledged in 7 s and folded within 22 s, for 106 s of processor time with its merges. It ended at 6.6 bytes a cell, after a peak of ten times
that in the log. So folded stripes now go after 10 s, and not 20 to 40.

**A load in order is the weak case.** Eight hours of 5M cells through a window of two took 140 s of processor time with no history, and 230 to 320 s with one, under loads of 60 to 250. Filing, folds and merges
should be about 60 s of that, so I suspect more refreshes. Letting the gate's refresh wait for the filing did not show a gain there. Joining the files of three nodes saved only 7% of their bytes, so only files of under a million cells are joined.

## Expiry starved

A tensor of 23M cells grew to 36M under repeated faults. Full refreshes come at 16% of growth, so several must have finished without expiring anything. The window was checked only behind
an open gate, and the next fault came before that second refresh ended. My first test killed one node at each version and did not show it: the new attempt's gate was open, so expiry went first.
With faults that lose the rows, a window of 600 cells held 3,000 after twelve bins. Now a full refresh that is due anyway expires too, and it holds at most 800.

With a history that was not enough, twice over. Filing waited for an open gate, to keep good components, and then it lost its race with the refresh. So that refresh now waits for the filing, and
published bins that are overdue go without their components. It holds at most 1,000.

## What the tests found

- A check that came just after `EndFiling`, while the job had not yet returned, could start no filing and was not repeated. The last hour of a load stayed in the window.
- A window that was lengthened, and shortened again before it widened, left its target in the book. The next lengthening used it, and late batches got 503 for good. One of 120 seeds of random changes of flags showed it.

## A month, on paper

2.7 trillion cells at 4.1 to 4.6 bytes are 11 to 12.4 TB. Rebuilding one disk reads all of that once, spread over the survivors, and writes one node's part. The times assume that the new disk takes 100 MB/s, with the repair's rests.

| Nodes | k | Bytes a cell, coded | Disk for each node | Repair of one disk |
|---|---|---|---|---|
| 9 | 5 | 7.4 | 2.2 TB | 6.2 hours |
| 33 | 17 | 8.3 | 0.68 TB | 1.9 hours |
| 1,000 | 455 | 10.1 | 27 GB | 5 minutes |

The ledger has 720 packs of about 75 bytes, and as many receipts of 45 bytes and a bit for each node: 90 kB on nine nodes, and 180 kB on 1,000.

## Not done

A bin is encoded again when it leaves the window, though it may already be a sealed file. Naming that object would save some 300 ns a cell. But most real hours get a few late rows after they are sealed,
so each would need a second pack of changes, which every query would add in for a month. Reusing only the clean hours is the next step, and was not tried.

## The parts in 0.6.0

The [history](../docs/retention.md) is in no worker's share, so recoveries, moves and saves know nothing of it. The ledger lists its parts (`cluster/ledger/history_book.h`), and a cell's count is their sum:

| Part | Is | Made |
|---|---|---|
| A *pack* | One object with sealed files, and the components of their bins | By all workers, before the window may move past those bins (`engine/window/filing.cc`) |
| A *late stripe* | A stripe with rows for such bins, which outlives the log | As it is admitted |

Each worker folds some late stripes into packs within seconds, and merges small or overlapping packs (`history/repacker.cc`). A reader holds one version's list of parts, which keeps them on the disks.
