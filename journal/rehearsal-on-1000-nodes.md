# A rehearsal on 1,000 nodes

## The question

1,000 nodes have not run since 0.4.0. Pulses, the scheduler, checks on cores and deferred restarts have since been tried on 48 machines at most, and on 1,000 nodes only in the simulation, where a message costs nothing.
**Do 1,000 nodes on separate machines still found a cluster, take a load, keep a feed fresh and outlive a cut of nearly half? What gives way first?**
One machine cannot say, since its connections open at once and none of its nodes is late alone. The smallest rig that can is 100 small machines with ten nodes each, and a tensor of a billion nonzeros or less.

## The first run could not be loaded

The build was 32f204d9, on 100 machines of 2 virtual cores and 8 GB, with TLS. Each node had one thread. It is one run, of 34 core-hours.

| | Result |
|---|---|
| Founding | 16 s, and all 1,000 computed 15 s later. No node was ever left out by mistake |
| Idle | 18% of a machine, and 30% of the leader's. A node held 80 MB, and the leader and each writer 300 to 550 |
| A load, with 160 batches of 100,000 in flight | **700,000 entries in 150 s,** in five versions, with 5,400 refusals |
| The same with 200 batches of 10,000 | 4.2M entries in 100 s |
| The leader and 489 others are cut off, at 5M cells | A new leader after 5 s, the cells back after 38 s, and a version after 73 s |

| Phase | Runs | Half done, ms | 90% | The last | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|
| A refresh | 12 | 17,377 | 19,053 | 19,095 | 94% | 12,453 and 209. The root every time |
| The model's step | 54 | 1,275 | 1,290 | 1,349 | 97% | 203 and 21 |
| A check | 10 | 991 | 1,004 | 1,045 | 97% | 457 and 17 |
| A flush | 3 | 2,238 | 2,260 | 2,336 | 93% | 717 and 113 |

- **The second state is back where storing a batch takes seconds.** During a refresh all batches were refused. After it the first stripe to arrive, of one or two batches, began a round, which doubled the tensor and so needed the next refresh. The pace sees only what waits in queues, and not what was turned away, so it never saw a backlog.
- **999 nodes waited for one thread.** The first refresh, of 100,000 cells, took 37 s, of which the root computed for 21.
- **A refused batch had first been sent on to its writer.** Each node that clients used sent 56 MB in two minutes.
- **Large stripes go directly,** so each writer opened 2,500 connections. Others logged hundreds of "stream truncated", and writers "refused a connection: Bad file descriptor".
- **After the cut,** the rows took 14 s and the other bins 13 s more. A second election followed, and then the gate waited 31 s for a refresh. The 510 nodes sent 80 GB in those 75 s, for a log of 68 MB.

## The second question

Since then the pace counts refused batches as a backlog, a version has one stripe, which goes by hubs, and a refresh makes few passes. **Can the same rig now be loaded, how fast, and how fresh is a feed on it?**

It could be loaded, and then it collapsed, so there is no figure for a feed. The build was eee1b32e, and the run took 29 core-hours. The hosts took 20 to 50% of the first machine's time.

| Time, s | What happened |
|---|---|
| 0 to 85 | One batch began the first round. Its refresh took 60 s, and 2,000 batches were refused |
| 85 to 120 | 157M entries, at 5M a second and 115 bytes an entry between nodes |
| 122 | The team ended for a lost message, though no node had failed. Links that were only congested had been taken for lossy |
| 170 to 215 | A save of 1 GB, at 540M entries. The leader refused batches at 445 MB of its 760. Four healthy nodes were left out, and then the leader |
| 230 to 330 | All 32,025 tiles were being rebuilt, from that save and 1.9 GB of log. The nodes sent over 250 GB, failed 88,000 dials and lost two leaders. We ended the run |

| Phase of the load | Runs | Half done, ms | 90% | The last | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|
| Delivery | 30 | 1,239 | 1,325 | 2,023 | 93% | 1,040 and 4 |
| Apply | 30 | 32 | 140 | 922 | 0% | 388 and 28 |
| A save | 1 | 43,667 | 43,905 | 44,741 | 99% | 7,161 and 183. The root |

So on machines with no slack, two things turn slowness into a collapse: congestion is taken for a fault, and a recovery reads a hundred times what it needs.
Both were then reproduced and mended in the simulation: see [congestion](congestion.md) and [decoding once](decoding-once.md). Neither change has run on separate machines.

## The third question

**With congestion no longer taken for faults, do 1,000 nodes hold a load, at what rate, and how fresh is a feed on them?** The answer sizes the full run.
The rig has as many cores as before, in 25 machines of 8, so that the leader, the root and the writers can use the cores that their neighbours leave idle.

They held the load, outlived a real fault, and could not keep a feed fresh. The build was 722f9a4c, each node had four threads, and the run took 48 core-hours, of which we wasted about ten on a wrong flag and on a benchmark that waited for a load that we had cut short.

| Time, s | What happened |
|---|---|
| 0 to 10 | The first version, after 608 refusals. With one thread it had taken 60 s |
| 10 to 140 | 640M entries, at 8.5M a second at best and 120 bytes an entry. The machines were half idle |
| 140 | One machine had lost 53 to 65% of its time to its host, and its 40 nodes were left out. No other node was |
| 140 to 320 | Two attempts, a replay of 14 GB of log and a refresh. Then came version 2, with 920M cells. No leader was lost |
| 330 to 400 | A refresh with no feed, which took 69 s and sent 130 GB |
| 600 to 715 | 1.5M entries/s were offered, with 400 readers. **The cluster took 0.65M,** in rounds of 4 to 8 s, and refused batches for 30 s of another refresh |

| Phase of the feed | Runs | Half done, ms | 90% | The last | Waiting for other nodes | Own work of the busiest and the median node, ms |
|---|---|---|---|---|---|---|
| Jobs that end before a round | 25 | 627 | 660 | 806 | 91% | 147 and 22 |
| Delivery | 25 | 385 | 427 | 596 | 90% | 333 and 0 |
| The model's step | 25 | 1,335 | 1,359 | 1,477 | 93% | 424 and 55 |
| A check | 20 | 2,690 | 2,746 | 2,940 | 96% | 1,141 and 57 |
| A flush | 7 | 6,511 | 6,549 | 6,688 | 94% | 1,485 and 299 |

- **Bytes bound it, and not cores.** The machines' links gave about 100 MB/s each, through tunnels that cost as much processor time as the nodes. Jobs sent 359 GB and rounds 81.
- **The feed was thirty times too fast for its tensor,** which was also in its first hour. So flushes and refreshes, which follow the share that has changed, came thirty times as often as at full size.
- **The slow machine's nodes were most often last,** also after they were taken back.

So the full run gets many small machines, whose links add up, and a feed in the target's ratio to its tensor.

## The fourth question

Rows of lost neighbours are now rebuilt in one exchange, and a load prices its labels once. **Does a load's rate follow the number of links, is a feed in the target's ratio fresh, and how long does the cut take?** The rig has 50 machines of 4 cores, each of which makes its own batches.

The build was 2475e815, with `--window 1G`, and the run took 30 core-hours. **It answered only the first of the three.**

- **The load ran at 22M entries a second,** with no node left out. [Several things had changed](loading-a-thousand-nodes.md) besides the links, so the gain is not theirs alone.
- **Then one refresh of 650M cells ran for over 270 s,** sent 1,650 GB and had not ended. On one node the same stream's refresh at 390M cells took 43 s.
  A proxy's component makes 36 to 40% of this stream's destinations strong, and every node names many of them. On 32 members a sweep sent 20 MB for each, so on 1,000 it is 15 to 20 GB. That makes 80 sweeps or more, which only `settle` can ask for. It logged nothing, so this is inferred. It logs now.
- **We cut 480 nodes off during that refresh.** Rounds ran again after about 40 s, in one attempt with no lost rows, and the refresh began anew.

**A wrong guess:** that the rows of a lift are dense, and a single sweep sent hundreds of GB. Counting the bytes of each mode showed 50 bytes a row.
We did not cap `settle`. It goes on only while a run gains 0.15 of the allowance on all cells, so a cap would spend the 2%.
