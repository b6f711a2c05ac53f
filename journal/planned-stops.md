# Stopping a node on purpose

## The problem

In 0.3.0 SIGTERM was a crash. The others rebuilt the node's tiles from the log before any round ran, a stopped leader cost an
election, and a pin died at the second restart, because nobody gave a restarted node its rows back.

## The choice

A stopping node is emptied by the rebalance that already runs beside the rounds, as a node is that leaves for good. So there is no
second way to move tiles, and a stop that is cut short is only a crash with fewer tiles. One record, `Relieve`, takes a node out of the
rebalance's hosts. When it has no tiles, the leader starts an attempt without it, in which nothing is lost.

| Part | Why |
|---|---|
| A step moves an eighth of a share | The old bound was a number of cells, so a dense node would have taken hundreds of steps |
| The leader abdicates to a node that has its whole log | The heir canvasses at once, and its canvass tells the others that the old leader has gone. It took 24-28 ms, where an election waits 0.9 s or more. The vote is an ordinary one, so the rule of agreement is untouched |
| The heir is the node that started last | It will not be stopped again in this round of restarts |
| The other holder of a version's rows sends them back | It knows what is owed, so it can wait for that before its own stop. This also mends pins after a crash |
| No hand-over if no majority would stay | Nodes that are all stopped at once would wait for each other. `up` sends SIGINT, which ends a node at once |

Not built: keeping a stopped node's tiles on its disk for its return. Rounds need those tiles meanwhile, so they must move anyway. In a rolling restart
the next node drains mostly into the one that has just come back empty, so each share moves about once.

A slow node uses the same record. It used to be barred after two slow windows of 4 s, which threw away all its tiles. Now it then sheds a sixteenth
every 2 s, and is barred after five windows or at its third shedding. A node that stays slow holds the rounds up for 12 s longer than before. This was tested
only in the simulation.

## Results

On one quiet machine with 8 AMD EPYC cores. Each figure is one run, and covers the whole 45 s, of which the restarts took 23 s, or 5 s in 0.3.0.

    tidecp bench --nodes 7 --threads 1 --preload 20M --rate 80k --seconds 45 --readers 100 --entries 200M --hours 8 --kill each --kill-at 3

| | Calm p99 | p99 with restarts | Worst | Reads answered with an error | Stored max/mean | Pin |
|---|---|---|---|---|---|---|
| 0.3.0 | 0.20 s | 1.31 s | 1.67 s | 7 | 1.04 | lost |
| With the hand-over | 0.69 s | 0.58, 0.60 s | 0.77, 0.69 s | 0 | 1.01 | kept |

The calm figure had risen for other reasons, which flatters the ratio. About two reads for each node still failed, on connections to the node that had ended.

With five nodes of two threads at 150,000 entries/s and 25M cells, the cores are short and the target of 1.5 times calm was **missed**. Sweeps then
ran back to back, and the gate closed now and then even in calm.

| `--nodes 5 --threads 2 --preload 30M --rate 150k` | Calm p99 | p99 with restarts |
|---|---|---|
| 0.3.0, 70 s | 0.26 s | 4.1 s |
| With the hand-over, before the refresh was redesigned; 70 s, and 45 s | 1.6 s, 2.0 s | 3.1 s, 2.7 s |
| After that redesign, 45 s | 3.0 s | 5.0 s |

## What failed

A new attempt discards the running refresh. It waits for one that is over a second old, so we guessed that the lost second closed the gate.

| A planned attempt starts | Five nodes | Seven nodes |
|---|---|---|
| Unless a refresh is over 1 s old, or ended in the last 0.6 s (kept) | 2.7, 3.1 s | 0.58, 0.60 s |
| Only in the first 0.25 s of a refresh (5a8f6fb) | 3.4, 3.2 s | |
| And not while a sweep is due (6d93b23) | 3.3, 3.6 s | 0.64, 0.62 s |

Neither gained anything, and 4e63761 removed both. A trace of the root's steps showed that the attempt itself takes 50 to 230 ms, and that the long waits were
full sweeps of 2 s behind a closed gate, several of them the first refresh of an attempt. A probe needs the last refresh's *watch*, which is void once the
team's members change. So each leave and each return costs a full sweep, whenever it comes. Carrying the watch over a change of members is the next thing to try.

## What is left

- A planned attempt also discards a running checkpoint, and one node must then copy all its rows to a new backup.
- Two neighbours that are away at once still lose the pins of their time.
- Nothing here was measured on separate machines, or on large shares.

## On separate machines, with large shares

At a billion nonzeros on nine machines a hand-over took 36 to 76 s, much of it waiting for the sweep that the last change of workers had caused. Since a new attempt costs only a look, a node of 150 million
cells left in 24 s, and one of 190 million in 16 s. But when its heir was the one node that had just come back empty, each eighth took 3.4 to 5.3 s, and handing it over only 0.1 s.

A step packed, sent and unpacked its tiles in turn, and each time bin of a tile carried its own keys. Now a step goes in up to 16 shipments that overlap, and a tile has one list. On loopback, with three nodes of two threads and
a tensor of about 150 million cells, that moved 16% fewer bytes, and the three hand-overs took 25.6 s against 26.9 s, which is no gain. The overlap is for links that are slow beside the processor.
On nine other machines at a billion nonzeros, hand-overs into the node that had just returned then took 14 to 27 s. The old code was not run there, so the overlap's own gain is not known.

**A node that returns still reuses no cells.** Its disk has only coded fragments, and what costs time is numbering and sorting, at about 200 ns a cell on the one node that is being filled. Avoiding that needs its runs and
dictionaries on its disk as they are in memory, and from its heirs only what has changed. That is a format which an upgrade must read, and it was not built.
