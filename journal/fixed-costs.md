# The fixed costs of a cluster

## The problem

On [48 machines](where-the-time-goes.md), two thirds of an entry's cost was messages, wake-ups and small appends. A message costs 35 us or more whatever it holds, mostly in the kernel, so we counted them by kind.

All counts are for the whole cluster, each second, under 150 small batches and 400 reads. The simulated ones are from `FixedCosts`, which now holds them. The real ones are from processes on four shared cores, with a patch that counted in `Rpc::receive`.

| Before | 9 real | 9 simulated | 48 real | 48 simulated |
|---|---|---|---|---|
| Fragments of stripes, and their receipts | 860 | 890 | 6,700 | 7,800 |
| Beats for readers, heartbeats and their echoes | 970 | 1,370 | 5,200 | 7,200 |
| Requests for barriers, and their answers | 960 | 710 | 1,200 | 960 |
| Probes of links | 260 | 270 | 7,400 | 7,500 |
| Rows for readers, and their answers | 1,060 | Not read | 1,300 | Not read |
| Teams: rounds and jobs | 1,230 | 2,350 | 10,100 | 22,600 |
| All messages, but pulses | 5,600 | 5,700 | 32,900 | 46,900 |
| Syncs | | 506 | | 3,667 |
| Wake-ups | 9,600 | | 37,900 | |

**The probes were the largest kind on 48 nodes, which nobody had suspected.** And four of five reads of rows were not asked for by a reader: each component's document read four, to say whether it is cancelled.

## What each change gained

Simulated, from the same run. Each row's messages belong to one change.

| Change | 9 nodes | 48 nodes |
|---|---|---|
| Writers gather for the admission: stripes | 49 to 9 | 84 to 20 |
| So fragments and receipts | 890 to 180 | 7,800 to 1,900 |
| And syncs | 506 to 73 | 3,667 to 426 |
| Readers on several nodes share a beat for 6 ms times the root of the nodes | 1,370 to 650 | 7,200 to 2,500 |
| Sound links are probed twelve in a round | The same | 7,500 to 1,900 |
| The slowest acknowledgement, ms | 1,148 to 914 | 1,215 to 915 |
| The slowest barrier, ms: **the price of shared beats** | 10 to 24 | 19 to 51 |

These were not measured alone:

- A version's merger finds the cancelled components once. Each node then asks once for a version, where each read asked four times in a row.
- A holder answers for a few rows on the thread that received the request.
- A batch is written where it arrives only from 8 KiB a node, and not from 1 KiB. On 48 nodes, batches of 10,000 entries had made every node a writer.
- A reply's list of machines is kept, where each request hashed every member's address under the lock.
- A leader no longer counts a quorum for a commit or a beat that is settled. That was 17% of an idle leader of 1,000.

## On nine real nodes

Two runs of each build in turn, on four cores of a machine with a load of 50 to 70. The newer (c4b2007f and bc24fb76) also has some changes to the pace and the surveys. The rate is low, so that fixed costs show.

    tidecp bench --server PROGRAM --nodes 9 --threads 1 --preload 5M --hours 4 --rate 20k --batch-entries 400 --seconds 22 --readers 400

| | Before | After |
|---|---|---|
| Busy cores, without background work | 1.66, 1.43 | 1.10, 1.03 |
| With it | 2.21, 1.86 | 1.77, 1.64 |
| Wake-ups a second | 12,900, 13,100 | 10,600, 8,600 |
| Freshness p99, s | 2.46, 1.76 | 1.24, 1.13 |
| Acknowledgements' p50, s | 0.49, 0.45 | 0.49, 0.46 |
| Reads' p50 and p99, ms | 8 and 37, 8 and 32 | **12** and 32, **13** and 33 |

At rank 8, 50,000 entries/s and 8M entries, refreshes took two thirds of the time and held the versions. One pair there had a p99 of 4.8 s before and 8.9 s after. We did not trace that, or repeat it.

## Gathering

[An earlier study](socket-to-store.md#wake-ups) rejected one stripe a version, since a stripe that missed its admission would cost its batches a whole interval. So the admission waits for it.

With each admission of a stream, the leader tells those writers how long to gather. That is until the next admission is due, less the time that their writes took last. Each then writes, offers, and says that it has. The leader admits once all have, or after a quarter of the target for freshness.

We expected acknowledgements to stay the same. The slowest fell, since no batch now lingers past an admission. And as all writers write at the same moment, a holder syncs several fragments at once.

| Option | Verdict |
|---|---|
| Writers foresee the admission, and the leader does not wait | Rejected on paper. A write that is slower than the last misses it |
| Writers ask the leader before each stripe | Rejected on paper. Senders that wait for their acknowledgement would pay two hops more |
| Gathering after every admission of a stream | Built first. It hid half of a backlog from the leader, so `BacklogAfterAStream` no longer saw a load. After a full admission nobody gathers now |
| Four writers in place of 16 | Not built. Each would send 12 MB at once at the target's rate |

## After the rehearsal on 1,000 nodes

These followed [its first run](rehearsal-on-1000-nodes.md). In the second, stripes carried 5M entries/s, but a recovery still sent 250 GB, so the yield below is not enough.

- Fragments of over 4 KiB went directly, and so did all for 10 s after a slow write. That opened a thousand connections each way, which made the next write slow. The writer closed the callers' unfinished handshakes to make room, which they logged as "stream truncated". Stripes now go by hubs at any size, by relays after a slow write, and directly only if relays found no majority.
- A batch that the cluster's overload would refuse now waits, and is refused, where it arrives.
- With 510 of 1,000 nodes up, a stripe's k is at most 9, and 1 once ten nodes lag. Each batch then goes whole to every node, which is what "any minority" demands. That is our explanation of the 80 GB, and the logs cannot confirm it. On 101 simulated nodes with 53 up, 100 batches of 2,000 entries took 132 MB, and the recovery 17. Writers now yield to a recovery for up to 15 s once a byte costs more than 32.

## Lossy links

These changes moved `Links.AWideClusterFindsLossyLinksThatItDoesNotSample` from 14.7 s to 23, against its 15. [Resent parcels](resent-parcels.md) had left its stalls untraced.

| Worst wait in eight episodes, s | Least | Median | Most |
|---|---|---|---|
| Before, in six | 7.9 | 11.0 | 14.9 |
| A stuck parcel and its ping also go by two other members (d0aeb7cc, removed) | 9.4 | 13.8 | 19.5 |
| And every small parcel does, from a link's first resend | 7.5 | 9.9 | 18.5 |
| Both, and a link's resends count while its peer is heard | 2.1 | 4.7 | 29.9 |
| **Only the last,** and not while the peer's machine is deaf | 2.6 | 6.6 | 8.6 |

We had guessed that teams' messages were what stuck. But resends counted only once the link had answered a probe again, so that a partition is not taken for loss. The worst links were therefore the last to get a way round. Without the test for deafness, a link that was cut one way counted as lossy, and its node was barred.

**A congested link looks the same.** The second run on 1,000 nodes had this rule and saturated machines, and took 3,600 detours. We do not know how many the rule added.

## A race that the new timing showed

In one seed, two nodes came back from snapshots of an earlier membership and elected each other, 2.9 s after their start. The other three had started 1.5 s later, and had not yet stood. Listening a second longer would have slowed every return from a power loss, and failed a test of that. A node that is not sound now stands 0.7 s sooner.

## What stands in the way

- **Teams are now half of the messages on 48 nodes:** 8,800 a second on the rounds' lane, or about 165 for each node and version. Most are the hops of the rows' sums and shares, and delivery is under a tenth.
- **Reads are not answered on the event loop, and no reply is cached.** With 400 readers on 48 nodes, a node gets eight reads of a version, and nearly all differ. What a read still costs is its own request and reply, its barrier's two messages, and five wake-ups, of which the loop would save two. In a profile of nine nodes on a busy machine a read took about 0.6 ms, against 0.85 before, by our own split of the threads' time. The aim was a tenth. A lease would end the barriers, and rest the order of versions on clocks.
- **A binary body is still decoded and packed again.** That is 140 of the 296 ns an entry that HTTP, intake and readers take on one node. Its digest, its labels and its checks need the decoded entries anyway, so storing it as sent would save at most the 34 ns of encoding.
- **Each message is acknowledged by a packet of its own,** since a connection carries one direction. Delaying those was rejected on paper: the kernel's tail probes would then resend, and pass for loss.
- The prober asks the kernel about every connection in each round, with 2,700 calls a second on nine nodes.
