# Congestion that was taken for faults

## The problem

In [the second run on 1,000 nodes](rehearsal-on-1000-nodes.md) no node failed, and yet a load ended in a collapse. The machine of nodes 0 to 9 had no idle time, and lost 30 to 50% of its time to its host. It held both the root and the leader.

| Time | The logs | The cause |
|---|---|---|
| 14:42 | Node 1 changes its way to nodes 19, 22 and 25. Within 1.1 s just those three end the team. 157M entries are replayed | The word that a parcel was sent took the new way and overtook it. That counted as proof of its loss |
| 16:14 | The leader goes round 237 links at once, all by node 113 | It probes every node that it doubts, and those escaped the limit of 24 followed links |
| 16:17 | Nodes 548 and 673 are left out as silent, and are back within 10 s | The leader had not heard them for 10 s. Nobody else's word was asked |
| 16:27 | The leader bars itself for answering late, and steps down | A load puts versions off, so they are always overdue. It then took under a second of lateness, the estimated cost of rebuilding one share |
| 17:04 | A new leader, after 35 s. It leaves out 43 nodes as silent | 54 nodes had each failed in over 50 handshakes, and 35 of the 43 are among them. We take them for candidates, which dial every voter |
| 17:45 | It bars itself and six others as late, and steps down | The same rule. Five of the six are among the 54 |

Each verdict made more work for machines that had too much already: 3,050 of the 3,593 detours came after the first eviction.

## The changes

Each has a test that fails without it, except the last row. **None has run on 1,000 nodes.** All but the first apply only to a sparse cluster, or to over 64 lossy links at one node.

| Change | By itself, in the simulation | What it costs |
|---|---|---|
| A parcel's chunks may come in any order. If it or the word of it took a detour, it is lost only after a team's whole silence with no chunk | A change of way behind a helper that is 2 s slow ended the team for parcels of 100 bytes, 500 kB and 4 MB. Now it ends none | A true loss on a detour is found that much later: 22 s at 1,000 nodes |
| A node with more lossy links than it may follow goes round no further ones | Of 80 such links it went round 76. Now at most 24 | None known. Such a node is at fault itself |
| The leader waits twice as long for a worker whose neighbours all still get its pulses | A gap of 3 s on 25 nodes ended the attempt, and no longer does | A process that hangs but pulses is left out after 20 s at 1,000 nodes, and not 10 |
| A worker must be late for four silences on end, as long as versions must be overdue | It was barred at its first late report | 40 s more with a late worker in a load, at 1,000 nodes |
| A leader that has barred itself hands over to the promptest worker, before it would leave itself out | 1.56 s without a leader on 25 nodes, and now 0.01 s | None. If its log has uncommitted records for 2 s on end, it steps down as before |
| Resends on a link whose probe is unanswered no longer count in a sparse cluster | Not measured. The first run lacked that rule, and had 19 detours in its recovery | The worst links are found later there |

The log now also says whether a member gave up or its message was lost. One sentence for both had hidden which nodes were first.

## Wrong guesses

- **That a relay dropped the message.** A helper passes on whatever it gets. Nothing shows that anything was lost.
- **That the copies of [small parcels](resent-parcels.md) covered a change of way.** They go when their sender leaves the team, and there are none above 16 KiB.
- **That a recovery's team ended in the first run.** All 490 such lines are from the nodes that were cut off, and are about the old attempt. The other 510 had one attempt: 5 s to elect, 6 s to join, 27 s to rebuild, and 31 s for a refresh, of which the root computed for 9.
- **That its second election cost time.** The attempt went on through it. Leader 600 logged no decision to step down. It needed 501 of 510 saturated nodes, so we think that it lost its quorum, but nothing records that.

## What stands in the way

[Later runs](losing-a-machine.md) mended the first of these, and part of the third.

- **Costs are estimated by the cell.** `rebuilding_time` was about 0.4 s when a new attempt took over 40 s. Every wait that is weighed against it is too short in a large cluster. The leader could use the last recovery's measured time.
- **The leader is a worker like any other,** and here it lay next to the root in the tree. It refused batches for its memory 5 s before the first eviction. In a sparse cluster it should hold no tiles, and no inner seat.
- **An open election on saturated machines feeds itself.** A candidate that cannot finish its handshakes holds nobody back, so more stand. Canvasses could go by the grid's relays, whose connections exist.
- **Only small parcels are sent again.** A connection that times out still ends the attempt. Receipts for chunks would mend that, for a window of memory on each busy link.
- **The first version still refuses a load** for one refresh: 67 s in this run, of which the root computed for 34. [Knowing a load](knowing-a-load.md#the-first-version) has the options.
