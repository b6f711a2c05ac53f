# Jobs beside a feed on 1,000 nodes

## The problem

In [the third rehearsal](rehearsal-on-1000-nodes.md#the-third-question) rounds took 4 to 8 s. Its timelines show where.

| Part of a version | With little beside it | Otherwise | Cause |
|---|---|---|---|
| The model's step, of 23 calls | 0.5 to 0.8 s | 1.2 to 2.6 s | Jobs filled the machines' links, which all lanes share. Each hop waits for the fullest |
| Joining a flush | | 1.2 to 4.8 s | It took in again all that came during the flush, on the rounds' thread |
| The forecast | 0.2 s | Up to its limit of 0.5 s | The root waited for the slowest of 32 writers |
| A hand-over of tiles | | 0.2 to 0.6 s | There were 15 rebalances in 25 rounds, with the stored cells even |

At full size flushes and refreshes are rarer, but longer, so the first two rows would still set the p99.

## The changes

All apply only above 256 nodes.

| Change | What it costs |
|---|---|
| Beside a feed, background jobs send at a rate that the root sets with each step: at least 3 MB/s a node, rising while rounds take under 0.6 s, and falling while they take over 0.9 | Jobs take longer. The limit is lifted in a load, while batches are refused, and when the gate, a flush or the log will soon need a job. It lapses 6 s after the last step |
| A flush that has missed over two rounds takes them in beside the rounds, and again while that number falls | A few more collective steps |
| The forecast waits for three quarters of the writers, and then half as long again | It may miss a slow writer's bursts |
| Rebalances are 30 s apart while every worker stores within 5% of the mean | Arriving loads are evened later |

Only exchanges and the coding of objects are throttled, in chunks of 64 KiB. The tree is not, since few nodes send there. Nor are checks and quick surveys, for which versions and findings wait.

Sixteen real nodes with the routes of a sparse cluster, at the least rate, had flushes of 3.2 and 5.2 s followed by stages of 0.35 and 0.54 s. Twelve passed the audit with a p99 freshness of 1.5 s.
Seventeen and eleven passed it while nodes were killed, paused and emptied, several neighbours at a time.
**No feed has run with these changes on separate machines.** One machine has no links to fill, so it cannot show the throttle's gain, and no change here has been measured alone.

## Considered

| Option | Judgement |
|---|---|
| Limit the bulk lane's connections | A check's hundred hops would each queue behind a flush, and close the gate |
| Hold jobs while a round runs | Rounds follow each other without a gap, and what the kernel has queued would still be in their way |
| Skip the forecast while the feed is late | It saves six hops, and gives up the bound on a round's balance |
| Writers send their counts unasked | They would count by a placement that the round before is just changing |
