# Shares by speed

## The problem

On [48 machines](where-the-time-goes.md#080-on-48-machines) cells were even to 1.03, and the busiest node still took three to five times as long for them as the median one. Every phase waits for that node.

The only answer had been *shedding*. The leader called a node slow at four times the median's work, and the root then drained it towards nothing until it "kept pace", and filled it again. So a node at three times was never helped, and one at five flapped.
In one refresh on 12 machines the verdict changed 12 times and made 40 moves of 2 to 8 s. None could help, since a refresh works on a snapshot.

## What to measure

The time to store a round's entries (*apply*) is purely local, grows with the share, is the same work on the root, and comes in every round of a load. It also predicts the rest. These are 12 real machines with even shares, as own work over the median machine's:

| | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Apply, the first sixth of 294 rounds | 1.77 | 1.27 | 0.88 | 0.99 | 1.23 | 1.01 | 0.98 | 1.20 | 0.97 | 0.97 | 1.29 | 0.88 |
| Apply, the last sixth | 1.38 | 1.38 | 0.73 | 0.83 | 1.06 | 1.04 | 0.82 | 1.10 | 0.92 | 0.99 | 1.01 | 0.80 |
| Saves | 1.57 | 1.39 | 0.85 | 0.78 | 1.05 | 1.01 | 0.93 | 1.29 | 0.90 | 0.99 | 1.08 | 0.77 |
| Surveys | 1.50 | 1.28 | 0.86 | 0.82 | 1.03 | 0.98 | 0.94 | 1.17 | 0.94 | 1.02 | 1.18 | 0.86 |
| A refresh, with the root's search | 1.96 | 1.11 | 0.94 | 0.80 | 1.00 | 0.92 | 0.90 | 1.18 | 1.00 | 0.93 | 1.30 | 1.04 |

We feared that heavy sources would make some nodes' entries cheaper. On 16 equal processes apply took 543 to 636 ms of processor time, and the difference went with the core.

Three other measures were rejected on paper.

- **All own work,** as shedding had it. Two thirds of a feed's work is fixed cost for each message, which no share changes. Evening that out would drive any slower node to nothing.
- **A refresh's own work.** The search is uneven by design, and a load has its only large refresh at the end, when all is sealed.
- **A fixed kernel, run now and then.** A short burst is favoured by the kernel's scheduler, and sees neither the disk nor the node's other duties.

## The design

The root keeps a belief about each worker's slowness (`partition/speeds.cc`), and the ledger keeps a weight for each node. The planner, the spreading of heavy sources, a recovery and a node's return all deal by those weights. Since they are in the ledger, a restart moves nothing.

- **Moving must have paid.** The root adds up what the best weights would have saved, and takes them once that is more than the move costs: 2 s, and 250 ns for each cell that the busiest node moves or may have to seal again. That is renting or buying, as for [a bar](slow-nodes.md).
- **The dearer the move, the longer the memory.** A belief covers as much work as moving a share would take. Early in a load that is a few rounds, so shares settle while there is little to move. At the full size under a feed it is about two hours, *est.*
- **Differences count with a power of 1.2,** since saves and surveys spread the machines further than apply does, in the table above.
- **Even shares are preferred.** They are left only for a gain of 35%, and come back as soon as they would be no worse.
- **A share is between an eighth and one and a half.** Above 1 it also stops at 80% of the memory or disk that an even share of the fullest cluster may take, and gives way at 90%. So a cluster holds as much as before, and keeps the same room for a failure.

## What failed

The model in `speeds_test.cc` has 48 machines with speeds from 1 to 4, and noise of 30% in each measurement. Even shares take over 2.5 times the least.

| The saving is judged by | Time over the least, after 1,050 measurements | Changes of weights |
|---|---|---|
| The slowest worker in each measurement (53b608f0) | Up to 1.81 | |
| The worker that is believed to be last, over the measurement's median | Up to 1.26 | Up to 45 |
| **The same, with measurements scaled to the beliefs** | 1.03 to 1.12 | 3 or 4, before the power was added |

- In a single round some one of 48 is always unlucky, and the better the shares the more candidates there are. So the first rule saw no gain.
- With two kinds of machines the median of a measurement lies in the tail of one kind. That bias looked like a saving for ever.
- A node below half of an even share took itself for a joiner when it priced the tensor, and refused batches that fitted. `Weights.ANodeWithASmallShareTakesBatchesAsLargeAsTheOthersDo` shows it.
- A test on real processes, of which one was stopped for 8 ms in every 10, failed in two runs of three on busy cores. The likely cause is that the others wait for a core as long. The simulation now lets work take time between two readings of the clock.

## Results

Three nodes had a core each, and one was stopped for two thirds of the time. The two builds differed only in whether speeds were measured, and ran in turn on a busy machine with the seeds 71 to 73. Every run passed its audit.

    bench/speed/unequal.py PROGRAM FOLDER --speeds 1,1,0.33 -- --preload 100M --hours 8 --rate 200k --seconds 15 --batch-entries 50k --seed S

| | Even shares | By speed |
|---|---|---|
| The slow node's share | 1 | 0.47, 0.46, 0.49, after one change each |
| The load until published, s | 101, 109, 109 | 77, 68, 88 |
| Apply, until the last node is done, ms | 231, 235, 231 | 97, 103, 107 |
| The mean of its three refreshes, s | 10.6, 10.6, 12.3 | 7.8, 6.3, 10.1 |
| Freshness p50, s | 1.7, 0.7, 2.6 | 0.3, 0.3, 0.5 |
| Freshness p99, s | 3.6, 1.2, 8.0 | 0.7, 0.8, 1.4 |

At best three such nodes gain 2.3 times, and only in the work that follows a share. With weights the root was last in every refresh, for its search. The even runs also made twice as many saves, which we did not trace.
An earlier build, without the power of 1.2 below, gave the slow node 0.51 to 0.55. It loaded 70M entries in 85, 84 and 89 s, against 98, 97 and 119.

- **Equal machines.** 3, 9 and 16 processes that shared four busy cores loaded 40M entries, and no weight changed. Stored cells were even to 1.03, 1.04 and 1.07.
- **A late change.** One of four nodes fell to a quarter of its speed in mid-load, with bins sealed. Its share was 0.43 about 10 s later, and three moves of 1.5 s followed. The audit passed.

### On 48 machines

These are the first 20 minutes of one load towards the full size, with bdda2ca3. There was no run of that build with even shares.

| | 0.8.0, on other machines | By speed |
|---|---|---|
| Own work in a large refresh: the busiest node and the median one, s | 95 and 30 | 78 and 57 |
| The busiest over the median | 3.2 | **1.4** |
| Nodes left out | | None |

The refreshes differ in their search and their size, so only the ratios compare. The first weights came within half a minute, and ran from 0.44 to 1.42. Three minutes later they ran from 0.19 to 1.5. In the 100 s after that, apply took each node between 11 and 26 s.

- **The weights changed seven times,** five of them before the first bin was sealed. The machines did change: one went from 1.22 to 0.42.
- **The two late changes were dear.** Hand-overs held up the rounds for about 55 s after them, twice for 13 s of one node's work, which we did not trace. No bin was sealed again up to then. We do not know whether those two paid.
- **The slowest nodes got too little.** The five with weights under 0.45 worked 31 to 54 s in that refresh, and those at 1.5 worked 65 to 77. In a load their apply competes with deliveries, which do not shrink with a share. So the power of 1.2 may be too much there.

## The root

The root is still the lowest id. A team's members ascend, in the ledger and in every stored version, so another root would be a new format, and each change of it a new attempt.
A slow root now gets fewer cells like any other node. What is left is its part of each round and of the search, and both are being spread over other nodes.

## What stands in the way

- **Weights remove only the lasting differences.** On the 12 machines the slowest was 1.5 times the median over a whole load, but the slowest of each round was 1.9 times. Long passes average that out, and rounds do not.
- **A feed's rounds are small, and use few threads.** Machines that differ only in their number of cores are told apart in a load, and over some hours of a feed their shares may become even again. Timing a refresh's passes would mend that.
- **A change moves every node to its best weight,** though one or two called for it. Leaving the others alone would make a late change cheaper. That was not built.
- **Fixed costs stay.** A slow node still codes, stores and relays as much as any other.
- **A cluster at protocol 8 has even shares,** and no shedding.
