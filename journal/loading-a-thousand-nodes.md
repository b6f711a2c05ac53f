# Loading 1,000 nodes

## The problem

30 billion nonzeros are 45 billion entries, which take half an hour at 25M a second. [The third rehearsal](rehearsal-on-1000-nodes.md#the-third-question) loaded 8.5M a second at best, with its machines half idle. Its timelines, and the code beside them, gave these causes.

| Seen | Cause |
|---|---|
| In the second, batches were refused for memory with under 60% of the limit resident | Each label that a node met in a load was priced as a row of its own, at about 600 bytes. But most nodes meet the same destinations, and one owns each |
| A delivery took 10 s, of which one writer worked for 9.7 and most for 1 | Three of the 32 writers lay on a machine that lost half of its time to its host, and all had equal shares |
| After 200M entries the load became a feed, and its rounds ran beside a refresh | Its rounds were uneven, and one waited 10 s for that machine. So they seemed to need under 60% of the time |
| 0.4 to 1.1 s before most rounds, and up to 14 s after some | The root waited for a forecast, and hand-overs could take a third of the time |
| 120 bytes an entry, over links of about 100 MB/s | The log's fragments are 34 of them, and travelled twice: by a hub in the other half of the cluster |

## The changes

**The fourth rehearsal loaded 22 to 24M entries a second,** with saves, on as many cores as the third. It had all of these but the last two. It also had twice the machines, and each made its own batches. So no change has a figure of its own there.

| Change | By itself | What it costs |
|---|---|---|
| A round that skips the model merges a sketch of all workers' labels, and a node is priced for its share of those | A label that all name costs each a thousandth of a row | 2 KiB from each node in such a round |
| A writer that takes twice the median one's time for an entry, and delays a round by 0.25 s, gets no batches for a minute | Eight rested in the fourth run's first 25 s | At most a quarter rest, and the others do their work |
| Each hub lies in the middle of its own row, and writers lie as far apart as they can | Computed: with 20 adjacent nodes on a machine, 60% of a hub's bytes stay on it | Nothing is gained where adjacent nodes lie on different machines |
| A load has not eased while it brings 6M entries a second | `ALoadThatOutrunsAnyFeed…` | A real feed that fast, once it has become a load, stays one |
| In a wide cluster's load, forecasts and hand-overs each get a sixteenth of the time | Not measured | Its rounds are less even |
| A stripe may have 24 KiB for each node, and waits longer for stragglers before it is written again | Not measured | A writer's memory |
| The table of owners grows with the tiles. It had given up at 8,192 | `routing_bench` on a busy machine, three runs each in turn: 239, 149 and 189 ns an entry before, and 148, 145 and 148 after | Up to 512 KiB on a writer |
| Batches of 1 KiB a node have twice the writers | Computed: half of the routing in each round's way, and half of a writer's memory | Those have a connection to every node too |
| A writer routes at most four workers' parts of a full round | Computed: after a failure in a load one could get 23M entries at once, which take 2 GB | A replay has more rounds |

A save in that run took 10 to 13 s for 1 to 3 GB, beside the load. We changed nothing in it. The 44 s of the second rehearsal were spent on machines that were collapsing.

## Considered

| Option | Judgement |
|---|---|
| Every node writes the large batches that it gets | On paper it saves 15 of 120 bytes. But a delivery from 1,000 senders takes four hops and not two, and each hub would have 2,000 connections |
| Large stripes go directly | It saves about 14 bytes beside hubs in their rows, for a message and a sync on every node for every stripe. The first rehearsal choked on that |
| Sorting a batch by source, so that it packs better | On paper 2 of its 15 bytes, for a sort at the intake |
| A resting writer's neighbour stands in | It would first need a thousand handshakes |

## Wrong guesses

- **That the leader was refused memory because it led.** A refusal names the first node that is full, and the price was as high on all.
- **That a sketch of 1 KiB was enough.** Its test met an estimate that was 9.7% low, against a margin of 10%.

## What stands in the way

- **Refreshes.** A load has one after 30 s, and then one each time that its age has grown fourfold. Each refuses batches, and the first also follows the first batch.
- A round still waits for its slowest writer, whose routing is 145 ns an entry here and ten times that on a crowded machine. Writers could route a stripe while it is being stored, if tiles did not move meanwhile.
- After a failure a load replays all since its last save.
