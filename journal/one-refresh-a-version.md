# One refresh for a version

This follows [the pace](pace.md) and [knowing a load](knowing-a-load.md).

## The problem

On 1,000 nodes [one version took three refreshes](four-billion-on-1000-nodes.md#what-gave-way). On 48 machines refreshes were 43 to 57% of [a load](where-the-time-goes.md). And a feed that the cluster could carry got 429 beside a second refresh.

A version must cover every acknowledged batch, and be within 2%. So whatever is admitted beside its refresh must fit the gate's room, or pass a check, or get another refresh. No policy gives both one refresh and no 429 to every sender. The choice is who takes the risk.

## What is admitted beside a refresh

| Who | Before | Now | Why |
|---|---|---|---|
| A load | 1% of the tensor, where the gate has room for 0.3 to 0.5% | 1,000 entries | It fills any room at once, and gains a second at most |
| A feed, in the first 3 s | 1% | Half of the gate's room | A short refresh then needs no check |
| A feed, after that | Half of the tensor | The same, at up to 6M entries/s | Held back, its batches would meet the same check a version later |
| Beside a second refresh, or a long check | Half of the gate's room | The rest of that half, after 5 and 3 s, unless more than a quarter has come | So a 429 takes two failed checks in a row |
| After a version that took three | As for any | Half of the gate's room, until a version needs no refresh | That feed voids each refresh |
| The first version | 1% | A feed as above. Nothing if so much waits that it is a backlog | Part of a load would only buy a second refresh |
| A nearly full cluster | Nothing, so acknowledgements waited | As any other, but the round waits for the refresh | It was the round that took the memory |

`Links.SlightLossEverywhereBlamesNobody` shows what the second admission costs. Its refreshes take 2 to 4 s, and its tensor is so small that any batch voids one.

| Of 80 episodes, those with a wait over 15 s | |
|---|---|
| Before | 8 |
| Admitting beside a second refresh after 3 s | 9 |
| Never | 3 |
| **After 5 s** | 3 |

Admitting at once, since the batches had waited through the check already, failed episode 0.

## Why a load gave way

| Cause | Change |
|---|---|
| **The promise:** a version waits three times the load's age at most, and the first 30 s. That explains the refreshes at 0.9 and 4.6G cells | Kept. On twelve machines those two were 108 s of 880 |
| By that rule the third falls due at about four times the second's end, which may be at 90% of the load | If the load is to fill the window, that version comes at a third of it. The next is then not due before the end |
| Versions also came whenever refreshes had had under a ninth of the time | Only for what may be a feed, under 6M entries/s |
| After a pause, a load went on only if one admission outweighed the refresh so far. Senders have too little in flight for that after its first 0.5%. Half of the tensor was then admitted beside it | It goes on once batches come at a quarter of its own rate. One that had only slowed down must reach 6M entries/s |
| A refusal for memory or disk looked like a pause, though the save that would end it was running | It is a wait for that save |
| So did a long step, though batches had come during it | They count |
| A gap of 0.9 s eased a load whose last refresh, of a few cells, had taken 1 s | Ease is judged over three such spans |
| A feed's first batch after a load's version was taken for that load's senders, and cost a refresh | Only if some were turned away, or if batches come at a quarter of the load's rate |

**Dropping the promise** for loads above 6M entries/s would leave one refresh. It would save about 0.6 of the last one, by the sizes alone. We kept the promise. The early version is wasted if the load ends well short of the window.

Three nodes of two threads loaded 180M entries from a sender that was stopped for 4 s in every 21. The machine was busy and the builds differ in much else, so only the counts mean anything.

| Refreshes after the first version's | Whole | Cancelled | Most for one version |
|---|---|---|---|
| Before | 3 | 1 | 2 |
| Going on at a quarter of the tensor in a refresh's time. **Worse:** that time was of 50,000 entries, so the load passed for a feed | 3 | 0 | 3 |
| Going on at a quarter of its own rate. It then eased at once, by the pause that it had just had | 3 | 2 | 2 |
| Also judging ease afresh and for longer | 2 | 1 | 1 |

Two more tries lost in the `Feed` simulations, whose bounds are 14 and 58 s. Resuming a load that had only eased by the same rule as a paused one gave 59 to 69 s, since a feed that is just too fast cancelled its own refreshes. Judging ease over three pauses gave up to 31 and 77 s.

## The feed at full size

Twelve machines with the full size's share of cells each took 1.5M entries/s, on a build with the first of these changes. No version waited for the expiry's refresh of 188 s, or for a check. But a flush held the rounds for 3.1 s.

Its check of the hosts had run for 70 s when the flush became overdue, and the join then took in all those rounds at once. Only sparse clusters caught up beside the rounds, and not once the flush pressed. Now all do, and the hosts are given up at 2.1 flushes' worth, which leaves 18 s there before 2.5. They are also given up when a refresh starts, beside which they had run for a minute. This has not been timed at that size yet.

A check used to start at nine tenths of the gate's room, which leaves 8 s at full size. The first after a failure had taken 23 s. Where the room lasts for ten checks, one now starts at half of it.

## What the spacing adds

A batch waits for up to one interval, its write and its version. The interval is the target less two versions' time, so **a faster round only lengthened it.** The default target was 1.58 s on 48 nodes, and the run with rounds of 0.3 s had a p99 of 1.72. It is now 1.14 s there, and 0.9 on three nodes.

| Simulated, at 150 batches a second | Versions a second | Messages | Syncs | The slowest acknowledgement, ms |
|---|---|---|---|---|
| Nine nodes, before and now | 1.0, 1.4 | 2,881, 3,439 | 61, 94 | 998, 705 |
| 48 nodes | 1.2, 1.5 | 16,888, 21,276 | 419, 532 | 889, 827 |

The leader awaited its writers for a quarter of the target from the start of their writes. A slower write missed each admission, and cost its batches another interval. That quarter now counts from when the admission is due. On nine simulated nodes whose syncs take 50, 80, 110, 150 and 200 ms, the p99 went from 1.28, 1.78, 2.10, 3.05 and 3.10 s to 1.21, 1.51, 1.93, 2.57 and 3.20.

We guessed that a refresh's helpers at niceness 5 delay a round's wake-ups, and should be in the idle class beside any feed. A chain of 96 wake-ups on four cores took 37 ms alone, 40 beside such threads and 37 beside idle ones. We left it.

## On 48 machines

One load of 45G entries, on bdda2ca3, took 27 minutes until it was published. Each of its four versions had one refresh: of 3 s for the first batch, 42 s at 1.5G entries, 119 s at 13.5G and 130 s at the end. That is 18% of the time, against 43 and 57% before, but the refreshes themselves had become quicker too. The two that the promise calls for were 10%.

## What stands in the way on one machine

`bench --nodes 9 --preload 10M --rate 1M --seconds 25` misses its p99 of 2 s. We traced every wait of five such runs, two of them at a fifth of the rate. The machine was shared, so we give causes and no figure. None was a flush, a rebalance or an admission.

1. **A new pattern outgrows the refresh that would take it in.** A look finds it at about 1.2 times the weakest component, and the gate closes at 1.4 to 1.5. That is a second or less at this rate. A refresh that finds nothing took 0.8 to 1.0 s, but one that lifts a pattern took 3.4 to 7.3 s, beside looks that run back to back.
2. **A look for each version.** Once a probe cannot stand in for one, a version that adds 4 to 9% waits for a look of 0.5 to 1.7 s. The next version is then larger, and waits too.

Admitting the feed beside such a refresh neither helps nor harms the p99 much: its batches meet the same look either way. Starting a refresh whenever a probe fails was rejected on paper, since most of the looks that followed found under half of an allowance.

A window of eight hours has eight refreshes in a turn, one for each expiry. The pace adds none. Fewer would need [a larger share to expire with no sweep](bugs/K8.md), which leaves rows behind.
