# The hops of a calm round

Signed models have since got [one sum too](cheaper-rounds.md#one-sum-for-signed-models). These hops now go [by hubs](hubs.md).

## The problem

[At 1,000 nodes](thousand-nodes.md#1000-nodes-on-167-machines) even the quickest round took 1 s, because it was some 80 messages in a row, and each waits for the busiest machine.
The targets were 14 hops on 27 nodes, and 24 on 1,000.

## Counting them

We first meant to put a logical clock into the teams' messages. That would have missed the backup's copy and the forecast, which are calls. So `CalmRounds` in the simulation makes
only the rounds' lane take time, and divides the time from an admission to its version by that of one message. For 1,000 nodes it runs 36 with the same routes: an exchange has
D = 4 hops, and the tree T = 3 levels. The control log's hops are not counted.

It gave 55 and 92, where reading the code had given 44 and 81.

## What changed

| Step | Saves | 27 nodes | Routes of 1,000 |
|---|---|---|---|
| Before | | 55 | 92 |
| Delivery in one hop, or two by dealers; the backup's copy beside the fragments (f8f6e7a1) | D - 1 or D - 2, and 2 | not counted alone | |
| The batch's totals ride on the keys, and all modes' sums take one exchange (fd6b41c8, 92350530) | 6D + 6T | 27 | 43 |
| Time is foreseen, so there is one sum (15a58320) | 2T | | |
| Rows are staged under that sum, and the root publishes while it goes down (same) | 2T | **13** | **24 or 25** |

The last count has a smaller batch than the others, which needs no forecast. A real batch adds 2 hops for that, and D if tiles are cut for it. So like for like the last row is 15 to 17, and 27 to 31.
By our sum the long routes have 2T + 2 + 4D = 24. Half of the rounds take one more, and we did not find it. A round that joins a flush took 23, and 37 to 41.

**Delivery.** Only 32 of 1,000 nodes have stripes, yet an exchange made all send 19 messages. Now each writer sends to one dealer in each row of the grid: 2,000 messages in place of 19,000.
We first used dealers from 65 nodes on. A test of lossy links then waited 10.3 and 12.7 s on average, in two builds of eight episodes each, against 9.2 s before, probably since the dealers' links are further ones to go wrong.
Up to 256 nodes an exchange has two hops anyway, so they keep it (e64770d5). One of the old episodes took 19 s too.

**Riders.** On a lattice each member reaches each other by exactly one way. So a small value that is merged at each hop is a sum over the team, for no hop. But where the last row is short,
members add in different orders, and rounds branch on the result. The first preview rounded doubles to a common grain, and took 1.3 kB a message. It now has whole numbers (f1b0223e).

**Foreseeing time.** The plan was to solve all modes against the last version. On paper that counts a bin's growth once in each mode, which comes to 19% of a component's weight
over an hour of eight. So time stays first. Only the open bins' sums ride, since those of all bins could be 70 kB a message. Every member solves those rows as their owners do.
The untouched rows' scale must be known before the sum too, so it is the one that would suit all rows. The books use the real moves, and stay exact.
A step that would scale a column by over 15% takes two sums, which costs nothing, as that is known before any row moves. Signed models always do, and so do teams under 16.

| `fit_study`, 17 members, 4.8M entries and 150 rounds of 8,000, two sums / one | Least ratio to a refit | Error of the reported fit | Worst share of destinations within 10% |
|---|---|---|---|
| Standard, seed 5211 | 0.999 / 0.999 | 0.0006 / 0.0006 | 0.998 / 0.998 |
| Many campaigns, seed 5212 | 0.999 / 0.999 | 0.0003 / 0.0003 | 0.972 / 0.966 |

Every previewed round was calm. The refits had only two sweeps. The study's team has no lattice, so a patch made it take the path.

**Staging early.** A version can now be published before a worker has its summary. Two things follow.

- That worker's snapshot has new rows and an old summary, and says so. A recovery takes the summary from another. If all that had it are lost, it refreshes.
- The model log told stagings apart by their fit, which is not known yet. An early one has a fit of 2, and the version says that it was staged early. Without that mark, a power loss
  could drop a second staging of the same stripes, and the first would be served in its place.

A trial that staged every round early, and repeated a fifth of them, passed the simulation but for one test of a backlog's pace, which passed without it.

The model log still holds up a version, because a restart of all must find its rows. It is now written beside the fragments and the backup's copy.

## Not built

- Writers could send their forecast with each stripe, which would save 2 hops.
- A patch of the rows is still computed three times: for the log, the backup and the fragments.

## Staging early and agreement

`spec/` models only the control log, and staging early leaves that alone. A version is still published by one committed record, and only if its attempt, its number and its last stripe are current.
The root still asks for that only once it has every worker's tally, which each sends after its rows are staged. What a worker may lack then is the summary, which can be recomputed, and on which no acknowledgement rests.
