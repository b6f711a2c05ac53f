# two_live_clusters

**How it showed:** an original that was hung, stopped or cut off when its restore was promoted went on acknowledging for ever. Any client that did not reach the promoted cluster lost its rows to it.

**Cause:** nothing told it. While the cut lasts [nothing can](../one-expiry.md#two-live-clusters).

**Fix:** the promoted cluster keeps the original's URLs, and its leader asks one of them each second. If a relative answers, it is told to step down, and becomes a trial. That state already refuses all clients with the 421 that sends them on, keeps the data for a backup, and ends at `promote`.

| Danger | Answer |
|---|---|
| A collector's token stops a cluster | Only an admin's does. The caller uses its own, and only over TLS that its own authority has signed |
| The addresses are another cluster's by then | It reads the lineage first, and the callee checks it again |
| A late call undoes a later promotion | A promotion raises the generation to the clock, and only a higher one wins |
| `promote --force` made a second cluster on purpose | If the original answers the command with a leader, or with a majority that may be electing one, nobody calls it. A plain HTTP request starts no calls either |
| It calls a burnt original for ever | It gives up after 30 days |

Two other ways were not built. A client could carry the news, but only one that reaches both clusters, and that one loses nothing. A secret in the backup would spare the shared keys, but the caller could not verify whom it calls, and no backup of 0.8.0 has one.

**Left:** the original acknowledges until the call arrives, which takes a second or two after the cut has healed, and up to 6 s more for each URL that still hangs. A restore with other keys cannot call. An original that only the *command* could not reach steps down too, as `promote` says.

**Test:** `test_an_original_that_comes_back_steps_down` and `test_only_a_later_relative_makes_a_cluster_step_down` in `tests/backup/test_promotion.py`. `test_a_replaced_original_takes_no_batch` shows what is left, and is expected to fail.

**What a model that tested this found.** Mended: a sender that named the original's id went on feeding it, so a replaced cluster now refuses every batch. It knew one URL of its heir, so `promote` on it missed the others. And a restore inherited its original's calls, which a copy of the folders still does. Open: a second restore of one backup never calls the first. And a promoted drill that is started again within 30 days makes a production that had gone on step down. That loses nothing stored, and `promote --force` undoes it.
