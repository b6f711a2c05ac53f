# Knowing a load when it is refused, slow or interrupted

## The problem

[The pace](pace.md) knew a load only by what waited in the queues of one attempt.

- [On 48 machines](where-the-time-goes.md#what-gave-way) each new attempt forgot the load, and so began with a refresh of minutes.
- [1,000 nodes](rehearsal-on-1000-nodes.md) took 700,000 entries in 150 s, and never saw a backlog.

Reading the code beside the second run gave five causes.

| Cause | Change |
|---|---|
| A backlog began at an eighth of a full admission, which is 31M entries there. The senders had 16M in flight | A quarter of the tensor will do, if that is an eighth of one worker's part |
| Refusals were no evidence. A version that refused for 30 s and then took little counted as having kept up | Turning batches away begins a backlog, and its time counts against the credit |
| Offers that had waited through a slow round were turned away just before the root made room for them. The writers' queues then stayed short until the version came | The leader waits until the root has had its say, and lengthens the queues again when it gets more room |
| In a load the leader waited for 31M entries or for a silence. The root meanwhile had nothing to do for a second, and took that for the load's end | The leader admits once an offer has waited a fifth of that second |
| A pause of 1 s ended a load for good, and storing a batch took longer | The load goes on if its batches would lose more by waiting for the refresh than the version's own by its starting again. Pauses may then be twice as long as that one |

The load's age, and that of its version, also go to all workers with each step. A new attempt takes the newest that any worker has heard, since the root may be the one that restarted.

## Figures

`Load.WhoseBatchesAreSlowToStore…` has 40 senders whose batches take 3 s on their way, a full admission of eleven times what they have in flight, and new patterns that fail the checks. They could send 4,000 batches in its five minutes.

| Batches admitted | Refreshes of 6 s | Of 20 s |
|---|---|---|
| Before | 1,976 | 1,795 |
| The smaller backlog, refusals beginning one, the queues and the resumed load | 2,008 | 1,755 |
| And the leader's shorter wait | 2,364 | 2,272 |
| And refusals against the credit | 2,777 | 2,193 |

The simulation was never as bad as the real run, since its rounds are quick. A first try at it had a model that stopped changing, and so took 66 to 74% with no change at all.

| Option | Outcome |
|---|---|
| Any refresh gives way to batches by that weighing | Rejected on paper. A steady feed's failed check would then be a load, for at least another refresh's time |
| The same for a load whose refreshes take under a second | **Lost.** Two large batches some seconds apart became one load |
| A pause that grows with the number of nodes | Rejected on paper. A slow disk does the same to three nodes |

## When a load has eased

The three `Feed` simulations with refreshes of 6 s had been disabled. After these changes they passed, but by chance: with 0 to 111 us more for each computation, two of twelve runs missed their bound of 58 s.

Their loads never eased, and so ran for the whole eight refreshes' time. A round that had waited 6 s for a rebalance counted as needed by the senders, and spoiled the three calm spans in a row that a relapse demands.
Now a round counts for at most four times its entries' best speed, and the three spans are judged together. We did not try the two apart.

| Worst lag in twelve runs, s | Least | Median | Most |
|---|---|---|---|
| Before | 46.0 | 48.2 | 58.6 |
| Now | 34.4 | 44.0 | 46.4 |

## The first version

On 1,000 nodes one batch began the first refresh, which refused 2,000 others for a minute. These options are on paper only, and none is built.

| Option | Judgement |
|---|---|
| Start that refresh again once far more is offered, as later versions do | No gain. The larger refresh is no shorter, and refuses batches too |
| Admit batches beside it | They void it, and the second refresh refuses as much |
| Publish the first version with no search | It would break the promise about the fit |
| **A load before the first version,** which saves nothing and lasts 30 s at most | The best: it spares one whole refresh. But the leader first measures memory after version 1, and a refusal for disk waits for a save. Both must work without a version first |

A cancelled refresh could end sooner if the root's search looked at the flag between its sweeps, and then went straight to its broadcast.

## What stands in the way

The first version must be made before a load may save its cells, and all batches are refused meanwhile. That was 37 s on 1,000 nodes. A cancelled refresh also runs on until its root's next broadcast, and no other can start before.
