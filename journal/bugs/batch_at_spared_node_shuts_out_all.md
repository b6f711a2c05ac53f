# batch_at_spared_node_shuts_out_all

**Found by:** a model testing the fixes to memory limits

**How it showed:** With retention, one large batch that was resent to a spared node got all other batches refused.

**Cause:** The spared node reported that it was full, and the leader heeded every worker.

**Fix:** The leader heeds only the memory of nodes that take tiles. A spared node still refuses what it cannot take itself.

**Test:** `CapacityTest.ASparedNodeThatIsFullStopsNoIngest`.

**Cost:** A spared node still prices a batch by its own memory, so a large one must go to another node.
