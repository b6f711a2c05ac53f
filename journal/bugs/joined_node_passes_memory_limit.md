# joined_node_passes_memory_limit

**Found by:** a model testing the stored cells

**How it showed:** A node with a limit of 100 MB joined one that held 20 million cells. It was given half, and reached
392 MB.

**Cause:** Nothing that places tiles knew of memory.

**Fix:** As an attempt begins, the workers tell the root their limits and what their shares need. One that has no tiles,
is smaller than the owners, and could not hold an even share gets none in that attempt (`engine/small_workers.cc`).

**Test:** The `SmallWorkers` cases in `src/engine/small_workers_test.cc`.

**Cost:** Such a node adds no room for cells. Shares in proportion to memory would need another planner.

**Wrong guesses and what is left:** It still takes the tiles if every other worker is being emptied.
