# Towards a thousand nodes

Separate machines came late, so most runs here are processes on one machine with 32 cores. That tests
the protocol, its message counts and its bytes. It says little about time, since 1,000 nodes had a
thirtieth of a core each. The sections [from here on](#on-separate-machines) have what real machines added.

## A thread for each request

Tasks are threads, and each incoming call was a task. That was simple, and fine up to 128 nodes. At
256, the first checkpoint brought every node a fragment from every other at once. The machine ran
out of process ids, and 130 nodes died. Separate machines would have hidden this, at the price of a
thousand threads on each.

Calls now queue by kind, with four tasks for most kinds (b210fba). Fragments are served all together
by one task, so those that queue up share a sync. That replaced the fragment store's own group
commit, and a node under load runs about 25 threads.

## A checkpoint connects everyone

Rounds use the grid, so a node talks to about 60 peers. A checkpoint is coded over all nodes and
written by all, so it opens N x N connections. Two of our rules ignored that.

- The least log worth a checkpoint was 32 MB at any size, which 1.5M entries/s fill in under 2 s. It
  is now 4 MB for each node.
- An idle cluster saved even a short log. At 1,000 nodes that opened a million connections, took
  the machine from 43 to 122 GB, and stalled the read barriers, so the benchmark's closing check
  failed. In that state, silencing 499 nodes brought no acknowledgement within 170 s. Idle
  checkpoints now stop at 32 nodes.

Lighter connections would have cured the memory, but not a network on which each new pair of peers
is slow to meet. So above 256 workers, a checkpoint's fragments and a recovery's reads go through one
relay on the workers' grid (`Rpc::relay_through`). A relay only copies bytes: a receipt still counts
the holders' own answers, sent after their syncs. A relay that dies is a worker that dies, which ends
the checkpoint anyway. The price is that those bytes travel twice, so smaller clusters stay direct.

A read asks holders that are no workers only when the workers cannot suffice. After a cut they are
hundreds of silent nodes, and each would cost a dial.

| A checkpoint | Recorded after | The machine's memory grew by |
|---|---|---|
| 300 processes on 6 cores, direct (f8ccfd9) | 18.0 s | 9.2 GB |
| The same, relayed (ca21a26) | 12.6 s | 4.1 GB |
| 1,000 processes on 32 cores, direct (f8ccfd9, idle) | never | 79 GB |
| The same, relayed (62c99d9) | 29.1 s | 25 GB |

Each is one run, and the 300 shared their machine. What remains is probably fragments: a node holds
one of every segment of every writer, some 80,000 in all.

## What 1,000 processes showed at first

The first run (35bcd08) loaded 100M entries at 666,000 a second, and was then offered 1.5M a second.
It carried 351,000 with all 32 cores busy, so its freshness of 71 s measures the overload.

- Stored cells were balanced to 1.04.
- Arriving entries were not: 7.7. Each of the four rounds held more than a whole hour of the stream,
  whose heavy sources change, and tiles are cut only between rounds. A source's first round lands on
  one node however long that round is. Cutting tiles from a sample of the admitted stripes, before
  they are routed, [was built later](arriving-balance.md).
- All traffic was 1,400 bytes an entry. Every round closed the gate, since each added a tenth to so
  small a tensor, and a refresh's R x R sums cost the same however few cells a node has.

The second run (f22a4e3) held 13.6M nonzeros, and then silenced the leader and 498 others. A batch was
acknowledged after 16.7 s and published after 28.0 s, with every cell intact. Of that, the election
took about 6 s, and 10 s were the new leader waiting to be sure who was silent. Rebuilding 37,620
tiles and solving the lost rows again took the rest.

## The cut, under load

At a bare majority k is 1, so a batch is sent to 501 nodes. Reading the writer with that in mind showed
three queues whose bounds assumed 2.2 times the bytes: a million waiting entries would have been 5.5 GB
to send, stripes voided by the new attempt were all rewritten at once, and 64 MB could queue for each
silent node. Waiting entries now count by their cost, a backlog that has become too dear is refused,
rewrites take turns, and laggards share one bound.

`bench/minority_cut.py D/cluster.json --preload 40000000 --rate 200000`, on 62c99d9, with 1,000
processes alone on 32 cores. One run, with 30 million nonzeros:

| Phase | Result |
|---|---|
| Preload | 731,000 entries/s. The release took twice as long, and its closing audit did not end |
| Offered 200,000 entries/s | Carried 113,000, on 27 busy cores. 713 bytes an entry. p99 freshness 22 s |
| The leader's control lane | 0.26 MB/s |
| The leader and 498 others stop, under that load | Reads after 7.4 s, and a new version after 40.5 s |
| The audit on the 501 | Every acknowledged batch covered, and the cells' count and digest right |

A node had a thirtieth of a core, so the rates and the freshness describe the machine. While 499 were
away, traffic was 6,800 bytes an entry, and most batches were refused at least once.

## Slow first packets

Loopback hides the cost of meeting a peer. So 300 processes ran with TLS on 6 cores, in a network
namespace whose firewall ignored each new connection for its first 2.5 s. Each fault below appeared once
the one before it was fixed.

| What happened | Why | Now |
|---|---|---|
| No leader in 11 minutes | Timeouts spread over 2 s, so all stood before the first canvass arrived, and 90,000 handshakes timed each other out | From 260 voters they spread over more than 9 s |
| Half the nodes were barred | One late probe started a survey of all links, which made more probes late | A survey covers the grid's links |
| Workers changed a dozen times | A probe and its echo each waited for a connection | A link counts as cut after twice the silence |
| Handshakes took half the processor | The system's OpenSSL preferred P-384 | X25519 first |
| The first version took over two minutes | Each step waited in turn for its own connections, and the copy to the backup timed out | An attempt dials its neighbours at once |
| Reads timed out, and the audit with them | Any node asked any holder, over a new connection | A read takes the relays first, and goes directly after half a second |
| After a cut of 149, attempts failed for two minutes | The 151 counted as a small team, with no patience | Patience follows the cluster's size, and all teams on a grid dial ahead |

A dial also keeps its messages for 10 ms more for each node, and idle connections are kept warm.

On df5486c, with 3.4 million nonzeros, that cluster passed its audit and wrote a checkpoint, and published
52.6 s after the cut. Two faults remain. The audit after the cut could not read the rows, because a team of
151 reads directly and a new connection outlasts a read; so that run does not show that nothing was lost.
And about 8 s after the first attempt began, the leader briefly left out most nodes. Fifty processes a core
were all dialling then, which is the likely cause.

Both ends of a handshake cost about 6 ms, 1.9 ms with X25519, and 1.2 ms if the authority's certificate
is not sent along. The first guess blamed certificates, so a pre-shared key was built (a6d6a7d). It
saved little until the curve was changed, and then reached 0.3 ms. That is a second of processor time
on a new leader, which did not seem worth a second way to be trusted.

## On separate machines

[The figures of 0.3.0](figures-of-0.3.0.md) have the figures. One machine had hidden four things.

- **A refresh cost by labels, and not by cells.** In a stream sized for 30 billion nonzeros, 20M cells
  already name 5.4M destinations, so every node names most of them. On 16 machines a full refresh took
  43 s at 28M nonzeros a node, and memory reached 4 GB at 56M. A profile put the kernels at a tenth of
  its processor time. Nodes now keep [only the rows in use](refresh.md). At 155M nonzeros a node a
  refresh takes 96 s, and sharing the destinations' rows was over half of it when last timed. Solving
  that mode first might save two of those shares, and is untried.
- **Reads queued behind rounds** on a slow link. They have [a lane of their own](readers.md).
- **The load** needed [a different schedule](bulk-load.md).
- **Writers looked slow.** At 1,000 nodes, 32 write all stripes and route their entries. In a load they
  worked four times as long as the median on the same number of entries applied, which was our
  definition of a slow node. The leader barred all 32, their successors would have been next, and each
  change threw away the work so far. Routed entries now count. Light loads never showed it, because
  a round must also take over a second.

[Our estimate](lost-tiles.md) for a lost node at this size had been 10 to 12 s. Tiles were back
10 s after the machine was destroyed, and the worst freshness was 19.9 s.

We ran 1,000 nodes as five on each of 200 machines. A thousand machines would have cost some 400 core-hours, which
we no longer had. A round took 2.7 s against 0.5 s on
200 nodes, with the processes using under a fifth of the cores.

## Where a round of 2.7 s went

The guess was a long chain of steps, each waiting for its slowest. A version is about 70 hops in a row: seven or eight full
exchanges, three sparse ones, twelve passes of the tree, the forecast, the backup copy and the publishing. The plan was to merge and overlap those.

First we timed each phase on the root, and counted messages by kind, with patches that are not in the product. The rig was 260 nodes, ten on each of 26
machines, at 390,000 entries a second. A machine then sends as many messages in an exchange as at 1,000 nodes on 200, for an eighth of the cost. It showed the
same fault: rounds of 1.66 s, and a p99 freshness of 5.9 s.

- **The machines were not idle.** The processes used under a third of the cores, but the tunnel, the kernel and the host took the median machine to 77%,
  and the busiest to 95%. Every hop waits for the busiest.
- **Time followed messages, and not hops.** An exchange of two hops took 80 to 180 ms, and a sum of six hops 35 to 70. With twice the hops and
  fewer messages a round was [quicker](exchange.md#more-hops-above-256). Applying the entries took 2 ms.
- **Other traffic counted as much.** With a tenth of the stripes and no readers, the same rounds took 0.81 s in place of 1.35. A stripe is a message
  to every node and a reply from each, all through its writer's machine. With a refresh running they took 2.5 s.

So we left the chain alone, and with it the mathematics, and cut packets (77dfd3b).

| At 1,000 nodes, counted from the topology | Before | After |
|---|---|---|
| Messages a node sends in a round's exchange | 62 | 19 |
| In a refresh's | 62 | 27 |
| A writer's, for a stripe | 999 | 32 |
| Levels of the tree | 4 | 3 |

Small fragments now go by *hubs*. Each row of the grid has one, which all writers use. It holds their fragments for 100 ms and sends each node one
message, and pools the replies likewise. A stripe takes 250 ms in place of 60, and its bytes travel twice. Relays in the writer's own row would have spread
the burst without merging anything, so we did not build that. Hubs can die unnoticed, so a write that is left wanting makes the writer go directly for 10 s.

| One run each | A round, s | p50 freshness, s | p99 | All traffic, bytes an entry |
|---|---|---|---|---|
| 260 nodes on 26 machines, before (a mix of two to four hops) | 1.66 | 2.98 | 5.90 | 258 |
| After | 0.86 | 1.72 | 3.08 | 348 |
| 1,000 nodes on 100 machines, 750,000 entries a second, after | 1.27 | 2.91 | 5.10 | 404 |

Folding the moves of a forecast into the delivery would save about 9% more, and skipping the delivery's empty messages perhaps 5%. Neither was built.

### A checkpoint stalls the rounds

None of those runs was long enough to hold a checkpoint, nor had the first run on 1,000 nodes been. At a billion nonzeros one is due every 155 s. Forced on
the small rig, it filled the tunnels for 16 s, rounds took 6.8 s, and p99 freshness was 11.9 s.

- Waves of 512 KB every 750 ms (b021bbf) gave 11.2 s. With ten nodes on a machine that pace was still all the network had, and the waves fell on every hop.
- Now a wave leaves with each admission, and is 200 bytes for each entry admitted (360fa2a). So the pace follows the log that the checkpoint must
  outrun, all nodes send at the same moment, and the rest of the round has the network to itself. The log grows to about 1.6 times its old bound meanwhile.

### Slow starts

A new attempt at 1,000 nodes dials some 170 connections a node, which takes 20 to 40 s on shared machines. The first version of the detours round cut
links took that for cut links. It barred a few healthy nodes, which shifted every seat and began the dialling again, so no version ever came.
The simulation and loopback had not shown it.

## At full size again

[The figures of 0.3.0](figures-of-0.3.0.md#from-16-to-1000-nodes) have these runs, on a new seed. They replaced the following, each of one run at 1.5M entries/s.

| Nodes | Nonzeros | Commit | p99 freshness, s | Busiest node in rounds, MB/s | All traffic, bytes an entry | Stored | Arriving in a round | Readers' p99, s |
|---|---|---|---|---|---|---|---|---|
| 16 | 1.1 billion | 34fc243 | 4.05 | 16.7 | 187 | 1.04 | - | 1.3 |
| 64 | 0.14 billion | 8cfe6ea | 7.38 | 4.8 | 486 | 1.05 | 1.07 | 5.9 |
| 1,000 | 1.1 billion | 65a6124 | 8.01 | 3.5 | 243 | 1.04 | 1.35 | 0.5 |

The slow 64 did not recur. That run had a tensor under two hours old, the benchmark on two cores, and older code. The new one
changed all three, so we do not know which it was.

At 1,000 nodes a round fell from 2.7 s to 0.59, with the median machine 64% busy and the leader's 87%. It was paid for in bytes: more
rounds, each of more hops, took the busiest node from 3.5 MB/s to 4.85, so quicker rounds would now break that target. The old run
lasted 90 s and held no checkpoint. This one held a whole one, and its p99 freshness of 5.34 s **still misses 5**.

| The run's | Versions a second | Worst staleness at the root, read every second |
|---|---|---|
| First 135 s | 1.7 | 2.9 s |
| Next 130 s, with the checkpoint | 1.1 | 6.9 s once, 4.6 s once, and otherwise under 4 |

The checkpoint sent some 60 GB in its parts. Pacing kept it from stalling the rounds throughout, as it had on the small rig. The 6.9 s
was one gap of 5 s between versions, near the end of a pause in the checkpoint's traffic, so probably between two parts. The slowest read also
took 5.6 s, and reads wait for the leader's barriers but not for rounds.

**Our guess, untested, is the part's record in the control log.** It has a receipt from each of 1,000 writers, and the part with the model
lists all 60,000 tiles. That is of the order of a megabyte, which the leader sends to 31 relays and each of those to its row. At these
machines' 15 to 30 MB/s each step takes a second or two, and admissions, versions and barriers queue behind it. The test is to time that
record's commit. The cure would be to name tiles by their place in the version's placement, which changes a stored format, or to send large
records down a deeper tree. Neither was built. A run at this size cost 105 core-hours, which left too few for another.

The cut of 499 took as long as before, when publishing resumed after about 60 s at 11,900 bytes an entry (65a6124).

| Seconds after the cut | |
|---|---|
| 9 | A new leader |
| 19 | It has chosen the 501 workers |
| 25 to 48 | They rebuild 30,673 tiles: 12 s from checkpoints, and 11 s from 2.8 GB of log |
| 65 | The first version, after a refresh |

## Release 0.4.0

Three runs used patches that log each step on the root, and are not in the product. [The router](router.md) was new in all of them.
**The last missed all three targets, and two of its figures are worse than 0.3.0's.** Its stream is harder, it has an expiry, and a machine had six nodes in place of five. So we cannot say how much is the release's.

### The stall in a checkpoint

The guess above was right about the record. With 1,000 nodes on 41 machines of three cores, a part's record was 0.9 to 1.1 MB, or 260 to 400 KB packed. It took 4.4 to 6.3 s to commit and be announced,
against 1.05 s for a part with no tiles. Every later admission and version waits behind it. Reading the code then showed two costs that we had not counted:

- The leader copied the record once for each follower, under the lock, and compared the copies to find that they were the same. That is 260 MB. Followers that are level now share one copy.
- The root sent every worker the list of all tiles, unpacked, which is 900 MB. Each now gets its own.

On 167 machines such records took 0.5 to 1.1 s in seven cases, and 3.5 s once during the preload. The machines differ too, so that does not measure the two changes.
The record itself is no smaller, since that would change a stored format. Naming tiles by their place in the placement is still the cure.

### Cutting off half during a checkpoint

In the first run the 508 that were left needed 32 s merely to connect. Their logs had some 400 failed dials each. The abandoned checkpoint had stopped pacing itself, and sent all its
remaining fragments at once. The relays had gone with the attempt, so every node dialled every other. It now ends with its attempt.

A new leader also waited 10 s for nodes that it had never heard. It now stops once none has turned up for a quarter of that, and chose its workers 2.5 s after its election.

### 261 nodes on 39 machines

At 390,000 entries/s, p99 freshness was 5.35 s and the readers' 238 ms. A round took 1.3 s, though the rounds' own threads used a twentieth of a machine. It is some 80 hops in a row, each of which waits
for the busiest machine. [Fewer hops](router.md#hops-and-fan-out) did not help.

| Seen | Cause | Change |
|---|---|---|
| An idle machine sent 1,000 packets a second | We had made barriers quicker at every size, and each node asks for one every 2 s | As before up to 400 nodes, and 0.1 s apart above that |
| Full surveys ran back to back, 10 s each | Their rest followed one worker's cells, and their cost is messages | The rest grows with the team |
| After a cut, 3 MB of checkpoints a node took 15 s | Reads of eight segments, each asking 118 holders | Reads of 4 MB. A restart of all 261 then read as much in 10 s |
| Those 10 s were mostly the kernel's | Each read of a few hundred bytes dropped its file's cache | Small reads keep it. On 100 nodes of one machine that made no clear difference |

### 1,000 nodes on 167 machines

This was 0bac034. [The manual](figures-of-0.4.0.md#a-thousand-nodes) has the commands and the figures.

| The timed load's | Between versions | Beside the rounds |
|---|---|---|
| First minute | 1.7 s | A full survey, for 83 s from before the start; three flushes; a look |
| Second minute, from the hour's end | 3.4 s, and 5.6 s at most | A survey of beacons for 33 s, the expiry's refresh for 25 s, and then a save |

- Even the quickest rounds took 1 s. A batch waits for one and takes another, after some 0.7 s for its stripe. So **3 s is out of reach on these machines** with 80 hops a round.
- The longest gap was no longer in the checkpoint. It was the end of the refresh, at 3.9 s.
- The surveys' rest had been made linear in the workers, which was too little. It is now quadratic (6f71bbb). That has not been run at this size.
- **The save rewrote the whole tensor**, 4.6 GB. A period is at least 2 MB a worker, so here there were only two, and one had just lost a bin and the other gained one. Smaller periods would each cost a fragment
  of every tile on every node, which is 52 million fragments. Neither was measured.
- Waves of 60 bytes an entry replaced those of 200, on the assumption that a save is small. That assumption was wrong here, and the two were not compared.

| Seconds after the cut | | 0.3.0 |
|---|---|---|
| 9 | A new leader | 9 |
| 12 | It has chosen the 501 workers | 19 |
| 19 | They are connected | 25 |
| 47 | Cells are back after 17 s, and rows after 10 more, for which there was no leader at first | 48 |
| 93 | The first version, after a refresh of three sweeps | 65 |

The refresh is needed because a quarter of the rows lose both copies, and it is half of the time. Meanwhile every batch goes whole to all 501 nodes, at 22,000 bytes an entry.

The new leader stepped down at 16 s, and the next came at 42 s. That was our [new gauge of loss](router.md#the-lossy-leader-at-261-nodes), as a scripted partition then confirmed. It is mended (2f4ae9e), but only the simulation has seen that.

The preload needs an eighth of a full version in flight to count as a backlog, which here is 31M entries. With 8M it crawled at 0.4M entries/s, with a full refresh after each round.

## Still growing with N

- Every node answers each barrier's beat. At 0.1 s apart that is 28 messages for each of 1,000 barriers, where 0.25 s took under 20.
- Reports and barrier requests go straight to the leader: some 1,500 messages a second at 1,000 nodes.
- Each of the 32 stripe writers takes batches from every node.
- A checkpoint has a fragment from every node for every other, and its record a receipt from every node.

## Release 0.6.0

**With a core for each of 261 nodes, is p99 freshness under 3 s and that of reads under 300 ms, and does publishing resume within 30 s of losing 130?**
They take the routes of 1,000. On one machine a node would have an eighth of a core, and no hop would cross a network.

Three nodes ran on each of 87 virtual machines of three cores, with TLS (bc93b09d). The tensor had 265M nonzeros, under 390,000 entries/s and 100 readers. It took 64 core-hours.

| | First run, 130 s | Second, 100 s, just after the root restarted | Target |
|---|---|---|---|
| Freshness: p50, p99 | 2.0, **9.0 s** | 3.0, **10.4 s** | 3 s |
| Reads, p99 | 178 ms | 185 ms | 300 ms |
| A round | 0.67 s | 0.91 s | |

Both passed the audit. Calm stretches had a version a second, and a worst freshness of 3.0 s. In the second run, which we traced, both gaps of 7 to 8 s were versions that waited for a look just after a full refresh.
A look is many exchanges in a row, and took about 10 s. While a full refresh ran, versions came every 3 to 4 s. So the shorter round did its part, and the background now makes the p99.

Then 129 nodes were cut off with the leader, under 52,000 entries/s. **No version came for 32.6 s.** That run's audit did not end within our time limit.
The likely cause is that clients tried nodes in the list's order, so that each of a row of silent ones cost a timeout. They now skip 38% of the list after a failure.

| Seconds after the cut | |
|---|---|
| 5.7 | A new leader |
| 7.8 | It has chosen the 132 workers |
| 9.9 | They are connected |
| 23.0 | The files and late rows are back |
| 30.7 | 165 MB of log are replayed |
| 32.6 | A version, with no refresh before it |

Two of three targets were missed, so we did not go on to 1,000 nodes.

That traced run had three full refreshes in 100 s, since it added 15% to so small a tensor, and a survey of 12 to 14 s beside two of them or the save. We changed nothing for that p99 afterwards.
A signed model still takes two sums in a round.
