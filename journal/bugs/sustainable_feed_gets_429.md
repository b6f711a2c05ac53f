# sustainable_feed_gets_429

Found by a model testing admission. One node with one thread kept up with 100,000 entries a second at rank 32, yet gave 120 to 160 refusals for 700 batches. They said that batches arrived faster than they were published. Nothing was lost.

- **Cause.** Since [ack_waits_for_refresh](ack_waits_for_refresh.md), an offer that does not fit beside a refresh is turned away after 4 s, whatever room the queue has.
- **Fixed.** The refusal now says "the next version waits for a long refresh". `Stalls.ALargeBatchIsRefusedForCertainAndSmallOnesStillPass` checks that, and failed before.
- **Open.** The refusals remain. Two changes were tried, in one run each, beside an unchanged run with 229 refusals:
  - A leeway as large as the tensor, up to one full admission, still gave 120.
  - Never turning an offer away gave none. But large batches then wait out the refresh, which is the older bug.
- **Not run.** A long refresh in every five minutes may fire `TidecpRefusing`.
- **Test.** `Stalls.DISABLED_ALargeBatchIsTakenWhileTheQueueHasRoom`.
