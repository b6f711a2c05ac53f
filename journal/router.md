# One router, over a topology that the simulation shrinks

## The problem

Four pieces of code passed other nodes' messages on, each with its own envelope: relays for requests, hubs, detours, and the
relays of the leader's records. They began at 65 or 257 nodes. Random seeds stop at 40, so none of them had ever met a random fault. Cut links
were also handled in three ways: all links probed up to 64 nodes, a survey up to 256, and detours above.

## The design

The four differ only in what the middle node does. It passes a message on at once or holds it, for one receiver or several, and it may gather
the answers. So there is now one envelope, a list of items that each name a sender, some receivers and a *manner*. One function unloads it.
An answer retraces its request's path, and the leader's Acks are simply answers.

| | Before | After |
|---|---|---|
| Kinds of message that carry others | 9 | 1 |
| Ways to treat cut links | 3 | 2 |
| Sizes at which routes change | 16, 65, 257, 586 | 16, 65, 257, in one struct |

**The code is no shorter.** That commit added 842 lines outside the tests, and removed 729.

Sharing the code gave three things that no single copy had:

- The leader's relays released a row's Acks as soon as all had come. Hubs always waited 100 ms for receipts, and now release them likewise.
- Only hubs pooled. Now a relay pools bulk requests too. A part of a checkpoint was 4 messages for every two nodes, or 4,000 a node at 1,000.
  A wave's fragments now reach each relay as one message, and each holder gets those of a whole row as one. That is counted from the routes, and was not measured alone.
- An answer goes back by the helper that brought the request, even if the answering node never looked for a way.

Small clusters are no slower. The commit (be2e7fd) and its parent ran in turn, three times each, on one machine of 8 cores:

    tidecp bench --server PROGRAM --nodes 9 --threads 1 --preload 5M --entries 20M --rate 100k --seconds 15 --readers 100

| | 1,000 entries/s a core | Freshness p50, ms | p99, s | Reads p50, ms |
|---|---|---|---|---|
| Before | 32.1-33.0 | 62-68 | 1.12-1.14 | 10.3-10.6 |
| After | 32.3-32.9 | 65-68 | 1.11-1.15 | 10.4-10.8 |

### What stayed apart

- **A team's hops.** `net/exchange` bundles parts, and `cp/junction` sums rows. Both wait at each hop for all their senders, which is how a member
  knows that a step is over. A router holds messages for a time instead, so it would need a barrier for each exchange. Rejected on paper. They take their hops
  from the same `Lattice`, and their single links go through the router, and so by its detours.
- **Choosing the leader's relays** needs to know which followers answer, so that is still in `consensus/relay`.

### The survey went

Detours now begin at 65 nodes, where probes become a sample. Below 257 a team uses every link, so it knocks on all of them. The worst waits
of two simulated episodes each, on 70 nodes:

| Cut | With detours |
|---|---|
| 3 links each at 8 nodes | 5.4, 5.4 s |
| 3 links each at 34 nodes | 5.5, 5.3 s |
| An eighth reaches only the leader | 5.3, 20.6 s |

The survey took 9 to 10 s on 128 nodes. The last row took 3 to 4 s in five earlier episodes. Its 20.6 s is not traced, but is just how long a batch waits for a writer
behind a cut link. Below 257 nodes a link that no detour finds counts at once, as it did with the survey.

The price is a slower start. On 131 real nodes an attempt waited 7.7 s for all its connections, where its first refresh used to.

### Hops and fan-out

One run on 261 nodes and 39 machines changed the lattice and the tree with every version. These are the medians of four or five rounds each, in ms. They
vary by more than they differ, so four hops stayed, and the tree has a fan-out of 10 at every size.

| Hops | Three levels | Two levels |
|---|---|---|
| 2 | 699 | 867 |
| 3 | 608 | 1,018 |
| 4 | 779 | 723 |

## What the small seeds found

Half of the seeds with four nodes or more now draw the three limits from within the cluster's size, so a fault takes a team across them. We expected
failures, and **15,000 seeds had none**. One in forty of the last 4,000 took a detour. The faults below all came from real machines, or from a scripted episode. They are about cost and time, which a
small simulated cluster does not feel. The sample of eight probes is not shrunk, since its odds would not survive that.

## The lossy leader at 261 nodes

[On real machines](promises.md) a leader lost a tenth of its packets and some links, while a third of the nodes were down. It stayed, and versions came 15 s apart.
A scripted episode had waits of 29 to 180 s on 70 nodes, and 108 s on 261. There were two causes.

- **A sample was lossy only if all eight links were.** A link to a dead process has no resends, so with a third of the nodes down almost nobody could be found lossy.
- **A leader asked whether others reach a node that it does not** only during a survey, and there were none above 256 nodes. It now probes every node that it does not hear, and
  each report lists the sampled peers that answer.

| The gauge of a sample | Worst wait on 70 nodes, from 30 s into the fault |
|---|---|
| The best of all links | 180, 95, 29 s |
| The median of those that answer, unless one is clean | 28, 13, 24, 21 s |
| The median of those whose other end has less loss on all its links | 0.4 to 0.5 s in eight episodes |

The second made the leader go, but left lossy workers in place. Their samples held a peer on the same machine, whose link was clean. On 261 nodes the third gave 7.2 and 1.4 s,
and after the mend below 2.4 and 1.7 s.

**That gauge had a fault of its own**, which 1,000 real nodes found. Links to the far side of a partition resend for 20 s before they count as silent, and after a cut of half they are most of
many samples. So sound nodes seemed lossy, and the new leader stepped down. In a sample, resends now count only once their link has answered again. The random seeds had passed with the fault, since it only costs time.

## The routes in 0.6.0

Votes, rounds, bulk data and reads each have a *lane*, a connection of its own, so a reader never
queues behind a stripe. The leader carries no bulk data. Small sums go by a tree, and rows only to
the workers that name them. A message of over 256 MiB, such as the snapshot of a very large ledger, goes in pieces (`net/pieces.cc`).

All routes come from one value, the `Topology` in `net/topology.h`. The simulation shrinks it from the seed, so a few nodes take the paths of a thousand.

| From | What changes |
|---|---|
| 16 workers | Rows and small parts take two hops on a grid. A calm round of a nonnegative model has one sum, and its rows are copied while that travels. |
| 65 nodes, a *wide* cluster | Each node probes a sample of its links (`net/health/`). Messages go round cut and lossy links, where a smaller cluster leaves out one end. The leader's records go by relays. |
| 257 nodes, a *sparse* cluster | Not every two nodes connect: fragments, moving tiles and reads take relays too. The number of messages sets a round's time, so rows take four hops in a round and three in a refresh. Entries take two, by a *dealer* in each row. |

A team moves in step, so its members bundle parts (`net/exchange.cc`) or sum rows (`cp/solve/junction.cc`) at each hop. Every other message that
passes a third node, its *carrier*, goes through the router (`net/router.cc`), and its answer retraces the path:

| The carrier | For |
|---|---|
| Passes it on at once | Reads |
| Copies it to a row of the grid, and gathers the answers | The leader's records |
| Holds it for 0.1 s with others for the same node, and gathers the answers | Fragments. All stripes use one *hub* in each row |
| Takes it round a cut or lossy link, which is a *detour* | Any message, once a team or the prober has found that way (`net/detours.cc`) |
