# sustainable_feed_gets_429

Found by a model testing admission. One node with one thread kept up with 100,000 entries a second at rank 32, yet gave 120 to 160 refusals for 700 batches. They said that batches arrived faster than they were published. Nothing was lost.

- **Cause.** Since [ack_waits_for_refresh](ack_waits_for_refresh.md), an offer that does not fit beside a refresh is turned away after 4 s, whatever room the queue has.
- **Fixed.** The refusal now says "the next version waits for a long refresh". `Stalls.ALargeBatchIsRefusedForCertainAndSmallOnesStillPass` checks that, and failed before.
- **Open.** The refusals remain. Two changes were tried, in one run each, beside an unchanged run with 229 refusals:
  - A leeway as large as the tensor, up to one full admission, still gave 120.
  - Never turning an offer away gave none. But large batches then wait out the refresh, which is the older bug.
- **Not run.** A long refresh in every five minutes may fire `TidecpRefusing`.
- **Test.** `Stalls.DISABLED_ALargeBatchIsTakenBesideASecondRefresh`.

## A trace of the benchmark

One run of each build on one node, side by side, with 12 threads, seed 904417 and debug logs. The counts include the preload.

| | 0.6.0 | 011442b1 |
|---|---|---|
| Freshness, p50 and p99 | 0.45 and 1.7 s | 6.5 and 11.2 s |
| Refusals | 0 | 800 |
| Versions | 115 | 15 |
| Full refreshes | 8 | 8 |
| Inventories | 0 | 12 |
| Passes that solve hosts | 20 | 43 |

So refreshes are no more frequent, but each does more. Two leads from reading the code were not tried:

- `Leeway` admits 1% of the nonzeros during a refresh, which is under a quarter of a second of this feed. After 4 s `TurnAway` refuses all that waits, whatever room the queue has.
- `ready_for_rounds` solves the hosts inside the refresh that a version waits for. Two refreshes used all five passes, which took 0.9 and 1.3 s.

## The test of a sender's backlog

A second model read `Backlog.OfASender…`. It still checks that a version waits for its sender's batches. But 6c904f93 cut its second batch from 30 entries to 3, because with 30 the third batch got a version to itself. Nobody traced why, so **the reader did not accept that change**.

## In 0.8.0

Batches are [admitted beside a version's first refresh](../pace.md), up to half of the tensor, and `Stalls.ALargeBatchIsTakenWhileTheQueueHasRoom` passes. If they call for a second refresh, offers are still turned away after 4 s, or no version might ever come. `Stalls.DISABLED_ALargeBatchIsTakenBesideASecondRefresh` shows that.

One thread at 100,000 entries a second, with seed 904417, has since had no refusal in 700 batches, in one run. Letting offers wait 8 s was rejected on paper: in the one trace with refusals they would have had to wait 8.4 s, and senders try another node after 10.

## In 0.8.1

A feed is [admitted beside a second refresh too](../one-refresh-a-version.md), and `Stalls.ALargeBatchIsTakenBesideASecondRefresh` passes. Beside a third it is still refused, or no version might ever come.
