# Recovering only what was lost

## The problem

`bench/failover.py` loads 90 million entries, streams 300,000 a second, and fails some nodes. On 0.5.0, with five nodes of two threads:

| Seconds after the fault | Election | New attempt | Rebuilt | Worst freshness |
|---|---|---|---|---|
| A follower is killed | | 0.26 | 0.49 | 2.2 |
| The leader is killed | 1.03 | 1.33 | 1.60 | 3.9 |
| The leader goes silent | 1.25 | 2.45 | 2.69 | 5.5 |
| Two neighbours are killed | | 0.29 | 1.89 | **28.9** |
| The leader and its neighbour go silent | 1.00 | 3.01 | 5.42 | **33.1** |

Two neighbours take both copies of some rows, and a full refresh then comes before any version. The replay is short at this size. But each worker decoded its part of the whole log,
which may be 192 MiB, or 4 to 5 s of a core by [earlier figures](lost-tiles.md).

All runs on this page are single ones, on a machine of 32 cores that others kept busy.

## Rows

| Option | Outcome |
|---|---|
| f + 1 whole copies | Rejected on paper. That is a broadcast. |
| Solve only the lost rows again from the others | Rejected on paper. It reads all cells, so it grows with the tensor, and the lost version stays unreadable. |
| Write each version's patches to the fragment store | Rejected on paper. Every worker would sync on every node in each round, and add a receipt to the ledger. Rows can be recomputed, so they need no disk. |
| **Code each patch, and deal its fragments out by one exchange of the team** | Kept (`versions/coded_rows.cc`). |

The coded copy matters only if the owner and its backup are both lost. So neither holds a fragment, and two of the tolerated failures are already spent. The fragments then come to
1.0 times the patch on five nodes, 1.4 on nine, and under 2 at any size. Three or four nodes need none. A large team's exchange bundles small parts over its lattice, so no new connection is made.

Near a bare majority, the rule "any f more" would give every node all rows. So the expansion is capped at 2. The rows still outlive any minority of that attempt's workers.

A share is a chain of patches. A new chain begins when a patch has half of the rows, as after a refresh. Otherwise a flush begins one in the background once the patches equal the rows,
and a round only at four times that. A job builds on rows that the rounds may replace meanwhile, so the owner says which bases are retired, once its last reference to them has gone.

## The replay

| Option | Outcome |
|---|---|
| Sort stripes by position, so that an heir reads byte ranges | Rejected on paper. A node's tiles are scattered and stripes are small, so the reads would be tiny. |
| Send each worker's entries to its backup too | Rejected on paper. It doubles the rounds' traffic in entries, and one node then decodes all that was lost. |
| Writers sort their stripes into buckets in the background | Rejected on paper, at an estimated 150 ns for every entry. |
| **Writers keep on disk the parts that they sent, by receiver** | Kept (`engine/attempt/delivery_log.cc`). The parts are encoded already, but for the writer's own. |

Tiles move, so a lost tile's earlier entries went to other receivers. Each round notes the ranges that changed hands, and a replay walks back through those.
If one node wrote most of the log it would keep all others waiting, so each offers at most an even part, and the root deals the rest to those with the least.

With one of five lost, a replay read 20% to 23% of the logged entries, and with two, 40%. The benchmark sends only to survivors. A lost writer's stripes are decoded whole, which adds its share of the log.

## Detection and election

- A follower stands at once when the leader's machine refuses connections. The election after a kill went from 1.03 to 0.37 s. Treating that as an abdication was rejected on paper, since one firewall rule could then depose a sound leader.
- A new leader counted the silence of all but its predecessor from its own election. Where probes cover all links, it now counts from their last answer. With two silent nodes, the attempt came after 2.05 s in place of 3.01.
- The 2 s for a silent machine stay. A false alarm costs a recovery, and busy machines pause for a second.

## Zones

Coded rows outlive any minority, so zones are not needed for safety. `--zone` puts each backup in another zone, and a zone's loss then decodes no rows. A node tells its zone in a record of its own, since the boot record of a rolling upgrade has no room for it.

## Measured

The same five faults, with the changes above and before sealed hours became files:

| Seconds after the fault | Election | New attempt | Rebuilt | First version | Worst freshness |
|---|---|---|---|---|---|
| A follower is killed | | 0.28 | 0.45 | 0.99 | 1.6 |
| The leader is killed | 0.37 | 0.63 | 0.83 | 1.65 | 2.7 |
| The leader goes silent | 1.01 | 2.12 | 2.42 | 3.97 | 4.6 |
| Two neighbours are killed | | 0.24 | 1.59 | 4.76 | 5.9 |
| The leader and its neighbour go silent | 1.29 | 2.05 | 3.30 | 5.41 | 6.3 |

The rows took 0.1 to 0.2 s of that.

With sealed files and the later gate, on nodes of one thread, and with the machine's load at 50 to 105:

| Seconds after the fault | Nonzeros | Log | New attempt | Rebuilt | First version | Worst freshness |
|---|---|---|---|---|---|---|
| Two of five are killed | 65M | 19 MB | 0.27 | 0.82 | 2.23 | 3.1 |
| Two of five go silent, with the leader | 67M | 23 MB | 2.18 | 2.76 | 4.23 | 5.0 |
| One of three is killed, at 100,000 entries/s | 22M | 6 MB | 0.26 | 0.78 | 2.36 | 3.9 |
| The same | 89M | 6 MB | 0.23 | 1.00 | 2.74 | 3.0 |

So four times the cells added 0.2 s. But an earlier build was failed straight after a load of 246M entries, with no wait for sealing and 157 MB of log. It took 8.6 s for checkpoints and 2.1 s for the log,
and its worst freshness was 19.8 s. The replay still follows the lost nodes' share of the log.

Nine nodes of two threads in three zones held 64M to 67M nonzeros, at a load of about 25. A zone that went silent with the leader gave a worst freshness of 4.4 s, and four killed nodes with the leader 3.1 s.
Neither stream had a refusal in its remaining 11 s. Every component kept its id in these runs, and in those of the table.

## At a billion cells a node

Nine machines of 8 cores held 24 hours of 375M cells, under 1.5M entries/s. Their links carry about 90 MB/s. Each row is one run, in seconds from the new attempt.

| | Log, MB | Rows | Files | Their late rows | The log | First version |
|---|---|---|---|---|---|---|
| One is killed (bd558281) | 749 | 0.1 | 2.0 | 2.4 | 3.9 | 5.5 |
| The same, with cold periods deferred and rows sent early | 1,301 | 0.3 | 1.0 | 1.4 | 3.1 | 4.2 |
| Two are killed (bd558281) | 361 | 0.4 | 3.4 | 5.7 | 7.2 | 8.9 |
| The same, with both changes | 1,747 | 0.3 | 0.9 | 1.2 | 4.3 | 4.9 |

The worst freshness went from 6.5 to 5.0 s for one, and from 9.8 to 6.4 s for two. [The gate](gate-through-failures.md) stood before none of these versions.

### Cold periods

An heir binds all labels of each file that it shares in, so all eight fetched the keys of all 24 hours. Only the hours that late rows name are needed for a round.

| Option | Outcome |
|---|---|
| Bind a file lazily, inside the store | Not built. No reader would need a special case, but most tiles end inside a page, whose totals need the keys |
| Have every node bind every file beforehand | Not built. It takes eight times the bindings' memory |
| [Arrears](arrears.md) as they were | Their check came only after some versions |
| **Arrears with the periods' totals** | After each save the workers add up each sealed period. One that has had no entry since still has those totals, so all else is checked before the first version |

If that check fails, the periods that the replay has named are restored too, and after that everything. So a wrong guess of what is cold costs only time.
A stream whose late rows name every hour gains nothing.

    bench/failover.py --nodes 3 --threads 1 --preload N --hour-entries 2000000 --rate 40000 --seconds 10 kill:1 kill:1 kill:1

| Seconds from a kill, at a load of 65 to 90 | Rebuilt, 16 hours | 64 hours | First version, 16 hours | 64 hours |
|---|---|---|---|---|
| All files first (0c0a2bc7) | 0.85, 1.07, 1.03 | 1.21, 0.96, 1.35 | 1.4, 3.3, 1.7 | 1.8, 1.8, 1.7 |
| With this and the next two changes | 0.63, 0.96, 0.67 | 0.61, 0.74, 0.42 | 0.7, **2.6**, 1.1 | 1.0, 1.0, 0.7 |

So four times the window adds nothing. The one slow version came only after the old periods, so the gate was closed and no probe opened it. That can still happen, and then follows the tensor.

What a file costs to open on 63 machines is in [a later entry](many-labels.md).

### Rows

A new attempt coded all rows anew in its first round, and sent them whole to any new backup: 53 MB a node here. That now runs beside the restore. The time from the log's end to the version fell from 1.5 s to between 0.6 and 1.0.
After one failure the old fragments still outlast any minority of the remaining workers, so only a patch is coded. The two changes were not timed apart.

### The log

The replay took 1.5 s for 1.3M entries an heir, which is a tenth of a second of its cores. We suspect the late rows: each reads a page over the network, and reads it again in the next step.
So the pages of the hours that get many are now fetched whole beside the open bin, and the replay's reading and dealing start at once. **Neither was timed at this size.**

The log is at most 192 MiB a worker, whatever the tensor. Within that the replay still follows it. Only a second worker that applies every entry would end that, at twice the cost of each entry.

### Senders

With the leader silent, versions were back after 7.5 s, but the worst freshness was 11.6 s: the batches on their way to it waited for their timeout. A sender that has waited a second now asks `/healthz`,
and leaves after 1.5 s without an answer. The Python client does not.

## What is left

- **A silent machine still costs 2.1 s before anything begins,** so 5 s in all is unlikely at this size.
- **With 129 of 261 nodes cut off there was no version for 32.6 s.** The files took 13.0 s of that and the log 7.7, for only 265M cells. We suspect that each small read of a file then decodes from over a hundred holders. We did not trace it.
- A failure ends a running refresh, and a returning node waits for one that moves the window. That was 78 s in one run.
- **A rolling upgrade from 0.5.0 still refreshes the model.** That release has no message that gives the gate's books, and without them nothing bounds a refit's lead.

## A deaf machine

On 63 machines a leader that was cut off cost 12.3 s. By the logs, about 0.9 s of that was the oldest batch's age, 1.7 the election, 1.1 the new leader's wait, 7.7 the rebuilding and 0.8 the first round.
`bench/failover.py` had hidden the senders' part, since it sent only to survivors. It now sends to all, and can cut nodes off. A trace of each batch then showed two more costs:

- A node that is cut off from its peers still answers `/healthz`. It held each batch for 5 s, and senders came back to it 2 s later, for as long as the cut lasted.
- A sender kept its connection to a node that another had found silent, and waited 2.5 s again.

| Option for detection | Outcome |
|---|---|
| A shorter limit for every silence | Rejected on paper. Busy processes pause for a second |
| A limit that follows the pauses seen lately | Rejected on paper. The first long pause after a calm minute would cost a recovery |
| **Ask the kernel** | Kept. It acknowledges packets for a busy or paused process. A machine that owes an acknowledgement past a timeout, and has given none on any lane, is *deaf* |

Nodes report the deaf, and the leader leaves out after 1 s one that a majority reports. Followers give up on a deaf leader after a fixed silence, since a canvass that the others still refuse would cost a whole timeout.
A node to which a majority is deaf answers 503 at once, until it hears one of them. A sender probes after 0.5 s, gives a connection 0.7 s, and shares the verdict with the others.

    bench/failover.py --nodes 9 --threads 1 --preload 24000000 --hour-entries 4000000 --rate 100000 --seconds 15 cut:1:leader cut:1 freeze:1:leader

| Seconds, on 4 busy cores | New attempt, before | After, two runs | Worst freshness, before | After |
|---|---|---|---|---|
| The leader is cut off | 2.14 | 1.22, 1.11 | 5.8 | 4.6, 3.5 |
| A follower is cut off | 2.14 | 1.06, 1.12 | 6.4 | 5.8, 3.7 |
| The leader is paused | 2.10 | 2.06, 2.05 | 4.1 | 6.4, 6.2 |

Freshness is noisy here: two earlier pauses of the old build's leader gave 3.8 and 6.1 s. The slow runs had 1.4 to 3 s between the rebuilding and the version, probably at the gate of so small a tensor.
Before, batches waited over 5 s for their acknowledgements throughout a cut. In the one run that we traced afterwards, none waited 2 s. The changes were not timed apart.

**The price** is that a break of 1 to 2 s in a machine's network, or a stall of a whole virtual machine, now costs a recovery. A paused process still takes 2 s and 8 ms a node, and so does any silence from 257 nodes on.
A read that is under way at the silent node still waits for its reader's timeout.

The rule of agreement is unchanged. These changes move only the moment at which a node stands, which `spec/` leaves free.
