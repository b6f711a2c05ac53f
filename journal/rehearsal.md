# The full load at a tenth of its size

The full load is 30 billion nonzeros on 32 machines of 2 cores and 8 GB. We ran those machines with 3 billion, and took the two
things that a tenth hides by themselves: a node's share of the cells, and the full stream's hosts. The machines are virtual, their
speeds differ by up to twofold, and their traffic goes through tunnels on the same cores. Each figure is from one run.
[The full load](full-load.md) was run later, and [the manual](figures-of-0.4.0.md#separate-machines) has its figures.

## The load stalled

The first run (d657df2) had 291M nonzeros after 290 s. Rounds that only store cells took 8M entries/s when they ran, and they hardly
ran. Every rule that decides between a round and a refresh had been tried on one machine, where a refresh takes a second or two. Here one
took 10 to 40 s, and each rule failed in its own way. They showed one after another, since any one of them was enough to stop the load.

| Fault | How it showed | Change |
|---|---|---|
| The bound on the disks left no room for a log | From 120M on, a version at every 4-9% of growth. Saved cells took about 12.6 of the 14 bytes allowed | A log under 384 MB a worker is never cut short |
| A young tensor's refreshes are long for its size | 20 s and 18 GB at 50M cells, once for each 1.4 times of growth | After a long refresh, 32 full admissions may come, whatever the size |
| Stored entries still counted as 384 bytes each against the memory limit | Worked out from the code: 17M entries between versions on 8 GB | They count as cells, and their new labels as rows |
| The rest followed the last refresh of any kind | A probe of 1 s allowed 8 s of rounds, and then came a sweep of 25 s | It follows the last full refresh |
| A refresh started while a checkpoint was freeing the log | A probe straight after a version | It waits for the checkpoint |
| A backlog had to bring a quarter of the tensor | After a restart at 730M, 0.9M entries/s for two minutes | Two long stalls also make it a load |
| A backlog ended too easily | Loads fell back to a version for each admission. We inferred the cause, a lull while senders come back in bunches, and did not log it | After a long stall it outlives four lulls. Otherwise it ends when the rounds wait more than they work |
| Writers kept stripes for a minute | One node grew by 38 bytes for each entry between versions | A load frees them once they are stored. It then grew by about 8 |

They went in together as 832b4e7, so we cannot say what each gains alone. The first two came first, and reached 397M in 140 s before the next
fault took over.

| From empty, on 32 machines | Seconds to 290M nonzeros | To 3.09G | Nonzeros a second |
|---|---|---|---|
| Before (d657df2) | 290 | Stopped | 1.0M |
| After (e5261e3) | 118, to 436M | 754 | 4.1M. That is 5.7M entries, and 8 to 12M between refreshes |

The second run also kept 27M entries in flight, and the first 4.8M. That matters: with less than a full admission in flight, 16M here,
the leader paces a load as it would a stream. The load still spends 30% of its time in refreshes, and the 32 nodes use 15 to 22 of their 64 cores.

Two first tries broke the simulation's bound on the backlog of a tiny cluster: free admissions for every tensor, and a rest that followed the longest
refresh. So the new rules apply only after a refresh of over 2 s.

## The steady state

Each run is 300 s at 1.5M entries/s with 400 readers, across an hour's end. All passed the audit. There were two sets of machines.

| Run | Set | Busy cores | Freshness: p50, p99, worst | Memory: at the end, timed peak | Peak disk | Bytes an entry |
|---|---|---|---|---|---|---|
| After a load that was restarted twice, with most of the changes above | A | 13.3 | 1.3, 11.0, 12.6 s | 7.1, 13.8 | 11.2 | 156 |
| After the load from empty (e5261e3) | B | 12.1 | 1.3, 6.8, 8.0 s | 7.3, 11.8 | 11.2 | 127 |
| Shorter waits between flushes, straight after all nodes restarted | A | 16.3 | 1.8, 9.6, 10.7 s | 7.0, 13.7 | 11.5 | 255 |
| Shorter waits, two runs later | A | 14.5 | 1.3, 5.1, 7.0 s | 8.5, 11.7 | 10.4 | 181 |

**The p99 is the flush, and not the gate.** We had guessed that the gate closed during the expiry's sweep. The root's log showed a flush every 40 s, which stops
versions for 3.5 s while it sends 2.2 GB. The one that fell beside the sweep took 7.8 s.

So we let a flush of over 1.5 s shorten the next wait, down to 6 s (741d2ec). Flushes then came every 8 s and took 1.2 to 3.2 s. A fifth of the entries
takes nearly half as long, since it names most of the same hosts. Beside the second run that is a p99 of 5.1 s for a fifth more processor time, on other
machines, and it still misses 3 s. We took it out again (9f06a68).

After all nodes restart, no label is settled until the first sweep, so every change is urgent. That gives the cost of not waiting at all: 13.4 cores and
255 bytes an entry, against 8 cores and 55 bytes between flushes.

In calm running a node is 79% idle, and over half of its samples are in the network, stripes' files and unnamed library code. The store is 12%, delivery 8%, surveys 7% and rounds 5%.
A sweep is no better at using the machines. It takes 15 to 50 s, with 17 to 25 cores busy, and page faults are a sixth of a node's samples.

## Faults

| Fault, under the same load | Result |
|---|---|
| A machine is destroyed (set A, with the shorter waits) | Its tiles were back after about 11 s: 6.2 for the checkpoints and 1.8 for the log. Freshness was 15.6 s at p99, and 18.6 s at worst |
| Its replacement starts 100 s later | It was `up` after 64 s, in which the whole tensor was saved again, 10.5 GB. It had its share of the cells after 100 s |
| Two nodes get SIGTERM, 140 s apart (set B, 280 s, across an hour's end) | They handed over in 22 and 49 s. The second was `joining` for 65 s, while a refresh ran. The p99 was 9.0 s, and no read got an error reply |
| All nodes are killed and started, when idle | Readable after 25 s |

At that pace a rolling restart of all 32 would take over half an hour, so we did not run one.

## One node's share

One node of 2 cores and 8 GB, fed the stream of `--window 1G`, **refused at 667M nonzeros**. The full load needs 940M. It then held 3.8 GB, of which
cells were 2.7. Its highest peak had been 5.8 GB, in a sweep, and it kept 3.6 GB free for the next. So what stops it is the room for a refresh,
whose last measured rise it scales with its cells. It stored 1.3 to 1.5M entries/s between refreshes, which took 40 to 100 s each. From 400M to 610M it gained
0.6M nonzeros a second in all. While it refused, its memory crept up by 0.6 MB/s, which we did not explain. Idle nodes of a cluster did so too, at about 0.3 MB/s.

That node holds every row, and a node of a cluster does not. But it names under 2M hosts, and one of the full load names far more.

## The full stream's hosts

A single node fed every 32nd batch of the full stream was full at 36M cells, since a sweep's matrices follow its labels. That overstates:
a node of a cluster has a 32nd of the sources, and packs the rows of destinations. So we gave 32 machines the start of the real stream, for 31 minutes and
three restarts. They reached 2.2G nonzeros, under half of its first hour, at a fit of 0.20.

| | The stream of 3 billion | The stream of 30 billion |
|---|---|---|
| Cells and labels at 2G nonzeros | 4.2 bytes each | 7.8 bytes each |
| A node's highest peak until then | 1.0 GB | 3.8 GB |
| A full refresh in the load | 12 to 20 s | 15 to 200 s |
| Entries/s while rounds keep the model, with no limit on the senders | 3 to 4M | About 2M |

- **The longest refreshes were the paid sweeps of a tangled model** (`Improver::settle`). They send the faint rows too, at about 25 s a sweep, and they set the
  peak. We built them as quick sweeps, but cannot show that the run after that reached this code, and did not study the fit. So it is not committed.
- **A recovery was done twice.** After all nodes restarted, the leader barred one as keeping the others waiting, 125 s in. No version had been published,
  so the new attempt rebuilt every tile again. The first version came after 270 s. That is not mended.

## Will 64 cores and 256 GB hold 30 billion?

**This is an extrapolation, and its answer is: not yet.**

- The cells fit. At 3.6 bytes they take 3.4 GB of a node, and labels, rows and fixed costs took about 0.7 GB with the full stream.
- The refresh does not. With a seventeenth of the cells it raised a node by up to 2.7 GB. That makes 6.8 GB of the 7.5 that a node plans with, if it grew no
  further. But a node expects it to grow with its cells, so it would refuse sooner, as the single node did.
- The load would take over two hours at 5.7M entries/s, and more with ten times the cells in each refresh.
- A p99 of 3 s is out of reach while a flush stops versions, and a flush grows with the hosts.

Machines of 16 GB may hold it. For 8 GB, sweeps must work on the labels of the core only, and for the p99 a flush must run beside the rounds.
