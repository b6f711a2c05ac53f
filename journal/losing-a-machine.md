# Losing a machine of a sparse cluster

## The problem

In the third [run on 1,000 nodes](rehearsal-on-1000-nodes.md), 25 machines had 40 nodes each, and no zones. The host took up to 65% of one machine's time, in a load that had reached 660M entries. It took 172 s until a version.

| Time | The logs | The cause |
|---|---|---|
| 10:12 | 37 of its nodes are left out for losing packets, each for 19 s | The leader weighed that against 0.8 s, its estimate of a new attempt. The rounds were as quick as before |
| 10:21 to 10:43 | 15,000 failed dials by most nodes, and then "some rows are lost" | A node's backup is the next node, on the same machine. Each of some 960 heirs rebuilt a whole share from its fragments, and after 2 s dialled all their holders. The read's 20 s ran out |
| 10:50 | The other three are left out, and all of that is done again | The same rule, in the middle of a recovery |
| Throughout | 21,900 detours round lossy links | Two lossy rounds in sixteen sufficed, and a congested network gives that by chance |

The second row is very likely also the 88,000 dials of the second run, whose logs we no longer had.

## The changes

The figures are from the simulation, one run each. Its sparse cluster has 49 nodes, and loses eight neighbours.

| Change | By itself | What it costs |
|---|---|---|
| The team rebuilds such rows. One member gets each owner's fragments in an exchange, and deals the rows to the heirs in another. Nothing is dialled, and nothing times out | 34 rebuildings, and now 7 | One more sum in every recovery, at any size |
| Readers of a sparse cluster share one rebuilder for each owner, which asks by relays only | Ten readers caused 67 rebuildings, and now at most 16 | If too many relays are down, those rows get 503 until the next attempt |
| A reader waits eight times as long for a [decoder](decoding-once.md) before it asks another | A cut of 32 of 65 nodes at 0.2 MB/s sent 29.9 MB in 16.4 s, and now 15.2 in 14.1. A loss in a load sent 25.5 MB in 4.7 s, and now 13.4 in 4.1 | A lost request costs 20 s at 1,000 nodes, unless the attempt ends |
| Decodings and kept strips fit the budgets of saves and flushes | | A node with little memory keeps one strip, and may decode it again |
| After a loss, the leader waits until all other workers have answered since | Eight nodes that are killed together cost four attempts, and now one | Up to 2.5 s, if a relay was among them |
| Workers measure their last recovery, and how long they have worked without a version. An eviction waits for the first, and four times the second. A join waits for the version. A bar lasts five recoveries | Tested as a table | A lossy or slow worker may slow a load for up to ten minutes |
| Loss and delay are compared with the median of the voters that report. Before, the silent counted as flawless, so after a large cut the survivors were compared with their best | Tested as a table | |
| A leader that is lossy tries to hand over before it steps down | Not measured | |
| The peer port closes no slow handshake while members still get through. A candidate has 500 callers at once, and over 256 were taken for a flood | Not measured | A real flood is cleared up to 250 ms later for each member |
| Where more than 12 of a node's links resend, a detour needs five lossy rounds | A burst on 22 links changes no way | **It did not help.** The fourth run had 19,400 detours, under four times the traffic |
| The last few peers of a new team get a knock every 300 ms, and not every 2.75 s | Not measured | |

Surveys now count as the root's own work, so [a starved root](check-of-0.8.0.md#open-a-starved-root-is-taken-for-slow) is not barred for them. No test shows that.
**It has a cost where only two nodes work.** The other is then compared with the root alone, most of whose work no longer counts. With one of three nodes killed, on a machine with a load of 300 to 400, a worker shed tiles and was barred in four runs of four.
The one that we checked was not the root. It stayed, since a majority needed it, and every audit passed. One run of the code before had no bar. That is [mended](slow-nodes.md#the-root-as-the-measure-of-another), by counting all of the root's work when it is the measure.

## On real processes

The fourth run on 1,000 nodes had all but the fifth row and the wait of a join. It left nobody out by mistake. Then 480 nodes were cut off with the leader, while a load of 650M cells waited for its refresh.
There was one election and one attempt, no dial failed its handshake, and no row was lost.

| Step | Seconds |
|---|---|
| A leader, which at once chose its workers | Between 2 and 8, since the cut's moment is uncertain |
| Connecting. No node took under 3.4 s, and we did not find why | 4.7 |
| Restoring all tiles, since a save was ahead of the version. The rows took 9.8 s of that | 17.6 |
| The 2.9 GB of log after that save | 15 |
| The refresh, from its start | Not waited for |

On four cores, 101 processes took the paths of a sparse cluster. With 14M cells and a feed, a cut of 50 with the leader gave a version after 5.6 s.
A load then met a cut of 46, a stopped leader, kills of 8 and of 16 nodes, and two sets of nodes that kept pausing. Its audit passed, and it showed the eight attempts in 1.5 s that the fifth row mends.

## What failed

- **Five lossy rounds for every detour.** Of five links that really lost 30%, only three were gone round in time.
- **A rebuilder's error reached the reader as "gone".** The holders had refused, and nothing else had answered. Two random seeds found it. Without a verdict the reader now gets 503.
- **A rebuilding that passed over the nodes that were away could spin,** with the lock, once all others had answered.
- **We took TLS for the cost of connecting.** Its handshakes come to about a second of these machines' time.

## What stands in the way

- **A failure in a load still costs all tiles, the log since the last save, and the refresh.** To keep the survivors' cells takes a snapshot whose memory a load lacks, and the lost tiles would need the whole log all the same.
- **Every attempt shifts the seats,** so each node dials some 140 peers anew. Seats that outlive a failure would need teams with holes.
- **Detours under lasting congestion.** Each sends its bytes twice, and opens connections. Nothing tells a link that is full from one that is broken.
- **At a bare majority each batch goes whole to every node,** beside the recovery.
