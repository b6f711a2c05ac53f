# longer_retention_with_node_down_refuses_late_batches

**Found by:** a model trying to break the fixes to findings, retention and clients

**How it showed:** With one node of three down and over 1 GB stored, after a longer `--retain-hours` every batch with a late
row got 503 until the node was back.

**Cause:** Such batches, and expiry, wait for the save that opens the window. That save was put off like any other while
many nodes are down, by the size of the whole catalog, though it writes only what has changed.

**Fix:** Like a repair, it is no longer put off. The size from which other saves wait is now in `engine::Options`, so
that a simulation can reach it.

**Test:** `LengtheningWithANodeDown.TakesOldRowsThoughOtherSavesWait`.

**Cost:** That one save is coded for the nodes that are up, so it takes more disk until the others are back. Near a
bare majority each node stores all that it writes.
