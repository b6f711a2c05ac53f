# founder_away_leaves_fibres_whole

**Found by:** a model trying to break the fixes to removals and balance

**How it showed:** A founder crashed as `init` ended. With all nodes back, one fibre of 60,000 cells stayed on one node.

**Cause:** The [new positions](long_fibres_are_never_balanced.md) need protocol 5 before the first batch, and the
protocol was unknown until every founder had started.

**Fix:** Each founder tells `init` its protocol. If all speak 5, the first record is a `Charter`, which sets it for those
that have not booted yet.

**Test:** `Founding.AFounderThatCrashesBeforeItsFirstBootHoldsBackNoProtocol`.

**Cost:** None. Only the node that ran `init` knows what the founders said. If it fails between its election and that
record, the next leader writes a plain `Found`, and the protocol waits for every founder as before.
