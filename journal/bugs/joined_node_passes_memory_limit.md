# joined_node_passes_memory_limit

**Found by:** a model testing the stored cells

**How it showed:** A node with a limit of 100 MB joined one that held 20 million cells. It was given half, and reached
392 MB.

**Cause:** Nothing that places tiles knew of memory.

**Fix:** A worker that has no tiles, and could not hold an even share, gets none in that attempt. At first the attempt's root chose. Now [the leader does](../room-for-a-minority.md#small-members).

**Test:** `src/cluster/leader/capacity_test.cc`.

**Cost:** Such a node adds no room for cells. Shares in proportion to memory would need another planner.
