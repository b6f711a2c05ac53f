# Hubs

## The problem

[On 48 machines](where-the-time-goes.md#080-on-48-machines) the model's step took 333 ms, of which the median node worked for 19. [On 1,000 nodes](four-billion-on-1000-nodes.md) it took 1,810 against 15. On a lattice every member is a relay, so a slow machine is awaited at every hop, and handles as many messages as any other.

These are the hops of a calm round, and how often each part awaits an ordinary member:

| Part | Needed because | Lattice: 48 nodes, and 1,000 | By hubs | Of those, awaiting an ordinary member |
|---|---|---|---|---|
| The step | The root chooses the stripes and jobs | 2, 3 | 2 | 1 |
| Delivery | Writers have the entries | 1, 2 | 1 or 2 | 1 |
| Keys, with the batch's totals | Only a tile's owner knows which changes may wait | 2, 4 | 3 | 1 |
| Rows | Sums need them | 2, 4 | 3 | 1 |
| Sums, with the preview of time | Owners solve their rows | 2, 4 | 3 | 1 |
| Fragments of the rows, beside the backup's copy and the log | A version's rows outlive any minority | 2, 4 | 3 | 2, by the backup's answer |
| Tallies, with the last sum right behind them | The root publishes | 2, 3 | 2 | 0 |
| **All, as `CalmRounds` counts them,** with no forecast | | 13, 24 | 19, 20 | **7**, from 12 and 22 |

[Earlier work](calm-rounds.md) had already merged the sums into the exchanges, and put the copies beside the last sum. Each part that is left needs the result of the one before. So no part was removed, and only their routes changed.

## The design

The seats are cut into groups, and one member of each is its *hub* (`net/hubs.h`). A value goes to the sender's hub, to the receiver's, and to the receiver. To a `Layout` these are three hops like any others, so hubs merge keys and sums as relays did.

| Choice | Why |
|---|---|
| Three hops, and not two | With two, every member sends to every hub: 33,000 messages an exchange on 1,000 nodes. Three take 3,000, and the lattice 19,000 |
| Groups follow from the team's size, and values merge in the order of seats | No result depends on who relays |
| The root of the size, but up to 12 groups of four in a small team | Seven hubs of 48 each took 46 ms for an exact round of 380,000 entries, where a member of the lattice took 14 |
| Only *light* steps use hubs for their exchanges | A load, an attempt's first step, a refresh's end and a round of over 300,000 entries a hub are bound by bytes. Jobs keep their own routes |
| A member with over 256 KiB holds it back, and says so in its bundle | All then exchange the rest on the lattice. No member can know another's sizes beforehand, as when its chain of patches begins anew |
| The root announces hubs one step ahead | They can open their connections |
| A hub's relaying counts as waiting | Otherwise it would look slow, and lose tiles |

The root judges a worker by how long it takes to store its entries, and by how late the step reaches it (`engine/loop/hub_choice.h`). Neither grows with being a hub. Lateness is measured against the quickest that a broadcast has lately come from the same sender, so clocks need not agree.

## What it gained

### Real processes

All shared four cores of a crowded machine. An eighth to a quarter of them were stopped for 10 to 50 ms, about half of the time. The tensor had 3M or 5M entries and the feed 10,000 a second. A patch kept rounds quick, as a large tensor's are, and chose the routes. Each figure is one run, and every run passed its audit.

| Nodes, seed | A round, ms: lattice | Hubs | Direct | Processor time of all nodes' model's step, ms: lattice | Hubs | Direct |
|---|---|---|---|---|---|---|
| 17, 2 | 176 | 185 | | 59 | 52 | |
| 48, 3, with seven hubs | 433 | 392 | 468 | 173 | 129 | 248 |
| 48, 4 | 387 | 331 | | 162 | 147 | |
| 70, 5 | 554 | 433 | | 253 | 188 | |

Freshness at p99 did not move beyond the noise: 1.6 and 1.7 s on 48 nodes with seed 4, and 3.0 and 2.9 s on 70. In so small a tensor checks and flushes set it.

### The simulation

A message takes 1 ms and no processor time, and a sixth of the nodes are slow. Those either *stall* as a whole, for 20 ms on average and a third of the time, or are *sluggish*, with every wake-up and piece of work 30 times as long. These are medians of 30 rounds, in ms from an admission to its version.

| Nodes | Stalls: lattice | Hubs | Fixed hubs | Direct | Sluggish: lattice | Hubs | Fixed hubs | Direct | Chunks a round: lattice | Hubs | Direct |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 17 | 50 | 48 | 58 | 50 | 80 | 78 | 80 | 64 | 580 | 340 | 1,070 |
| 48 | 80 | 90 | 98 | 62 | 72 | 70 | 70 | 64 | 2,360 | 1,260 | 7,770 |
| 70 | 116 | 112 | 130 | 112 | 106 | 114 | 118 | 86 | 5,000 | 1,680 | 21,000 |
| 300 | 212 | 174 | 188 | | 156 | 136 | 128 | | 15,700 | 5,200 | |

**So below 100 nodes hubs gain by their fewer messages, and not by their fewer waits.** Where messages are free, direct sends win. Among real processes they lost, and through TLS and tunnels a message costs far more than over loopback. Runs of 1,000 nodes outgrew the memory that we had, and gave no figure.

### Fewer wake-ups

Packing and unpacking rows called helpers however few the rows were. They now do so from 16,000 rows on. On nine nodes, a node's calls of helpers in a round fell from 25 to 6. Staging starts one task in place of two, and no longer sleeps meanwhile. That was not measured by itself.

## Wrong guesses

- **That a third of the waits would be a third of the time.** The slowest machine is the last at each hop of a lattice, so its messages are there when it asks for them, and it never sleeps. With hubs it must sleep once in each exchange, until its own message has gone round. What it saves is the work of eleven messages in twelve, and of relaying.
- **That a node can time its own wake-ups** (ea57949d). The lag between the thread that receives and the one that computes misses a machine that stalls as a whole. With three such processes of 17, the hubs changed by chance.
- **That hubs might change every four rounds.** On a crowded machine they then changed five times in a minute. Each change opens connections, which a sparse cluster must ration.

## What stands in the way

- **None of this has run on separate machines.** To compare there, take `use_hubs()` out of `Rounds::run`.
- **Seven waits remain, each for the slowest of all members.** Only a round that goes on without its slowest members would end that.
- **Checks, flushes and surveys keep the lattice and the fixed tree.** A survey's merges rely on that tree. In a small tensor these jobs send several times the rounds' messages.
- **Rows are coded for every pair of workers.** Empty patches take 8 MB a round on 300 nodes, and that grows with the square. It all passes the hubs.

## On three nodes

Hubs do nothing there, so we looked for other fixed costs. This is one profile of `bench --nodes 3 --window 40M --timed-hours 2 --rate 400k --seed 5` on four shared cores, in ns an entry of 7,070. The low rate magnifies what is paid for each version or reader.

| Work | ns | Its largest part |
|---|---|---|
| Rounds | 370 | Stepping rows, 125 |
| The model log | 170 | Encoding rows, 80 |
| Readers' lists of the strongest rows | 150 | Ranking new layers, 75 |
| All futexes | 140 | |
| All page faults, and giving memory back | 105 | |
| All sends | 80 | |
| Packing and unpacking rows for others, in any job | 200 | Growing the messages, 30 |

No change that we could see there would gain 1% of the whole, so none was made. Background work was over half.

## Slight loss on nine nodes

`Links.SlightLossEverywhereBlamesNobody` loses 2% of all packets, and allows a wait of 15 s. In 40 episodes the worst wait was 8 to 17 s, with a median of 11, and two passed the limit. We traced one. Nothing failed in it. A direct exchange has 72 messages, so three hops in four wait 200 ms for TCP to resend one. Its version needed rounds, two checks that failed, and the ends of two refreshes, which each took 0.4 to 2.8 s. Only fewer hops in a tiny tensor's refreshes would shorten that.
