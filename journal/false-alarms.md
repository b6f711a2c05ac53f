# Nodes that leave and return

## The problem

[On 48 machines](where-the-time-goes.md#what-gave-way) one machine that answered late was left out three times and taken back twice, and one exit replayed 2.1G entries. Its leader's log shows three causes.

- **The rule was "late, and no version for 8 s".** A load puts versions off for minutes by itself, so any one late report was enough.
- **The cost of a bar was counted from the latest version's cells.** In a load those are a small part of what a new attempt does again.
- **A bar lasted 15, 30 and 60 s,** and one prompt report ended it. Each return and exit cost a minute or more.

And since [pulses](pulses.md), a pause of 1.4 s cost a recovery, on hosts that took up to half of a machine's time.

## The rules

All of them weigh one figure, `rebuilding_time`: 100 ns for each of the node's cells, and 1 us for each unpublished entry of a worker.

| Case | Rule |
|---|---|
| A node is late | It is left out once it has been late for that long, with no version for 8 s more |
| A bar | It lasts 15 s and five times the figure, doubles each time, and is an hour at most. A late node must be prompt throughout |
| A node is lost twice within ten times the figure | It is barred |
| A node joins or returns during a load | It waits for the next version, for up to a minute and five times the figure |
| A node is silent | It gets as much longer as its cells take to rebuild, up to a second. A new leader does not wait for that |
| All that were left out are back before a version, and have not restarted | A new attempt begins at once. They still have their shares, so it rebuilds nothing |

So a false alarm is rare where a recovery is dear, and then costs the pause and the jobs that were under way. A kill is still noticed by its refused connections.

| Option | Outcome |
|---|---|
| Learn the longest recent pause, and wait for that | Rejected on paper. The first pause still evicts, each new leader forgets, and a restart looks like a pause until it reports |
| Wait 2 s for any process whose kernel answers, as 0.7.0 did | Rejected on paper. A host that takes a machine's time stops its kernel too |
| Extend the bar itself while the node is late | Rejected by reading. The choice among barred nodes goes by when their bars end, so it would change by itself |

## On processes

Three nodes held 11M cells each, under 50,000 entries/s, and a follower was stopped twice. A pause of 1.6 s brought no new attempt. In one of 2.3 s it was left out after 2.05 s and taken back at 2.5 s, and a version came at 2.7 s with no tile moved.

## A zone's twelve seconds

[The loss of a zone](recovery-at-any-size.md#four-times-the-hours) had twice cost over 10 s, though a version came within 2 s. We had suspected a request that waits at a surviving node, or a refresh. It was the sender.
It left a silent node after about 2 s, but only once for each batch, so that a slow link would not lose every try. If its next node was stopped too, it sat out its timeout of 10 s. It now leaves up to four.

    bench/failover.py --nodes 9 --threads 1 --preload 3000000 --hour-entries 1500000 --rate 60000 --seconds 10 freeze:4:leader ...

| Worst freshness in six faults, s | |
|---|---|
| Before | 3.0, 3.6, 10.3, 12.1, 12.1, 12.8 |
| Now | 3.1, 3.1, 3.2, 3.9, 4.6, 5.2 |

## What stands in the way

A node with no work is prompt more easily than a worker, so only its return shows whether it keeps pace. A sender still spends 2 s on each silent node that it meets. None of this has run on separate machines.
