# two_live_clusters

**How it showed:** an original that was hung, stopped or cut off when its restore was promoted went on acknowledging for ever. Any client that did not reach the promoted cluster lost its rows to it.

**Cause:** nothing told it. While the cut lasts [nothing can](../one-expiry.md#two-live-clusters).

**Open.** The fix below is in a03901b4, 21294614 and 25a951c4, and was taken out again. `test_a_replaced_original_takes_no_batch` is expected to fail.

**What we tried:** the promoted cluster keeps the original's URLs, and its leader asks one of them each second. If a relative answers, it is told to step down, and becomes a trial. That state already refuses all clients with the 421 that sends them on, keeps the data for a backup, and ends at `promote`.

| Danger | Answer |
|---|---|
| A collector's token stops a cluster | Only an admin's does. The caller uses its own, and only over TLS that its own authority has signed |
| The addresses are another cluster's by then | It reads the lineage first, and the callee checks it again |
| A late call undoes a later promotion | A promotion raises the generation to the clock, and only a higher one wins |
| `promote --force` made a second cluster on purpose | If the original answers the command with a leader, or with a majority that may be electing one, nobody calls it. A plain HTTP request starts no calls either |
| It calls a burnt original for ever | It gives up after 30 days |

Two other ways were not built. A client could carry the news, but only one that reaches both clusters, and that one loses nothing. A secret in the backup would spare the shared keys, but the caller could not verify whom it calls, and no backup of 0.8.0 has one.

Even so, the original would acknowledge until the call arrives, and a restore with other keys could not call.

**Why it lost.** A model that tested it found six faults in a quarter of an hour. Three stopped the wrong cluster, which 0.8.0 can never do:

- `promote --force` on a drill, with a token that only the drill knows, made a healthy original answer 421 within 5 s. The command took its 401 for silence.
- A promoted drill that was started again within 30 days stopped the production that had gone on, and no command prevented that.
- A later restore inherited the list of calls, and stopped a staging copy.

In the other three, both clusters stayed live after all: for a sender that named the original's id, after a second restore of one backup, and after a failback while one node was down. We had mended three of the six.

The second is no slip. An original that comes back after a promotion and a production that goes on after an abandoned failover have the same records, and only the operator knows which is meant. So a cluster must not stop another by itself. **Left to try:** the promoted cluster calls in the same way, and only reports a live relative in its status and metrics.
