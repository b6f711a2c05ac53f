# Noticing silence in a second

## The problem

The leader left a node out after 2 s and 8 ms for each node, which is 10 s at 1,000. [Asking the kernel](failover.md#a-deaf-machine) had brought that to 1 s for a machine that is cut off, but it needed a majority of witnesses, so it was off
from 257 nodes on, and it never saw a stopped process. A silent leader of 1,000 cost 9 s until the next was elected. A restart waited 30 s for a node that was missing.

The limit grew with the cluster since the evidence did. The leader hears a node through relays and its own lock, and both queue.

## The design

Each node has six *neighbours*: the next and the last by id, and those a fifth and two fifths of the way round. It sends each an empty frame every 200 ms.

- **A thread of the network sends them, and they are noted before the receiver takes its lock.** So a process that is busy, or whose lock is stuck, still pulses. It gets the old limit.
- **Silence is counted in the watcher's own pulses,** which queue on the same thread as those of its peers. A watcher that was starved or paused has missed none.
- A neighbour is reported after 1.2 s, or after 0.8 s if its kernel is deaf too.
- The leader leaves out a node that it has not heard for 1 s, if every neighbour that it does hear reports it. One that hears the node saves it.
- In an outage some nodes lose all six neighbours: one in 64 when half are cut off. Once a tenth of the cluster is reported, those get a quarter of the old limit, or 2 s.
- The leader's neighbours stand for election in turn after 1 s. Their canvass says why, and a follower that has not heard the leader for 0.7 s backs it. As before, this moves only the moment at which a node stands.
- A load may have a log of many gigabytes, which a false alarm would replay. The leader then waits for longer, up to the old limit.
- A restart waits 6 s after the last node has turned up, at any size.

Pulses begin at protocol 8. In a cluster that still has a node of 0.7.0, the same rule runs on the kernels' evidence alone.

| Option | Outcome |
|---|---|
| Every node pulses to the leader | Rejected on paper. It is 5,000 messages a second at 1,000 nodes, and a new leader would begin with no evidence |
| The probes that there were, more often | Rejected on paper. An echo needs the peer's lock, so a busy process looks silent |
| The probes' sample as neighbours | Its offsets are ninths of the cluster. At 1,000 nodes all are multiples of three, so a node and all its watchers would lie in one zone |
| Pulses on the control lane | Rejected by reading. A task that has sent there flushes only as it lets go of the lock, and the leader sends to all at once |
| Report any silence after 0.8 s | **Lost.** Machines that stall for up to a second are usual, and a simulated large cluster of them had three needless recoveries in 30 s. It had noticed 0.2 s sooner |

## Measured

In the simulation (`Silent.NodesAreLeftOutAsSoonAtAnySize`, with `TIDECP_NODES`), processes are stopped while their machines still answer. Each figure is one run.

| Seconds until the next attempt | 9 nodes | 36 | 65 | 261 |
|---|---|---|---|---|
| The old limit | 2.07 | 2.29 | 2.52 | 4.09 |
| A follower | 1.23 | 1.13 | 1.23 | 1.31 |
| The leader | 1.29 | 1.56 | 1.18 | 1.36 |
| A third of the nodes, with the leader | 1.38 | 1.15 | 1.50 | 2.27 |

The last two of those were 2.13 and 2.59 s while a new leader counted its peers' silence only from its election. When the leader and a largest minority are cut off, versions are back after 2.3 s on 65 nodes and 4.6 s on 261.
[They had taken](bugs/minority_cut_stalls_versions.md) 4.0 and 5.0 s, in another scene.

Five processes under a feed shared two cores with 60 busy loops for 70 s. No node was left out, and there was no election.

## What stands in the way

A process that stands still for 1.4 s now costs a recovery, where it took 2 s. Nothing but time tells it from a dead one. [That has since been made rare or cheap](false-alarms.md). The elections of hundreds of real machines also wait for new connections, which the simulation does not have. Neither change has run on separate machines.
