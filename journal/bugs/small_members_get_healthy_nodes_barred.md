# small_members_get_healthy_nodes_barred

**Found by:** a model testing the core under faults

**How it showed:** Beside two members that were too small for tiles, two healthy nodes were barred in turn during a long
refresh. A version took 121 s, against 18 s with large members.

**Cause:** `Suspicion::watch_stall` compared the busiest worker with the third busiest, which had no tiles and so no work.
The same held for joiners that had no tiles yet.

**Fix:** The busiest worker is compared only with those that have at least a third as many tiles in the latest version.
A spared node counts as having none. A node with no tiles is still compared with all.

**Cost:** A node that has over three times the tiles of every other is not barred for a stall. The rules for long rounds
and late answers still apply to it.

**Test:** `src/cluster/leader/suspicion_test.cc`, `NodesWithFewOrNoTilesMakeNoOtherLookSlow`.
