# K22

**Found by:** a model testing cells and memory

**How it showed:** Survivors that had all restarted knew nothing of what a cell costs, and took tiles that might not fit. The first refresh has [its own file](k22_first_refresh_passes_memory_limit.md).

**Fix:** [Room is kept for any minority, and the ledger records what the tensor takes](../room-for-a-minority.md). Survivors go by that record, whether or not they have restarted.

**Test:** `src/cluster/leader/capacity_test.cc`, and on request `test_a_full_cluster_that_restarts_without_two_nodes_stays_within_its_limits` in `tests/memory/test_room_for_failures.py`.
That one takes six minutes. We ran it once, with the fix, and it passed.

**What is left:** A recovery's key lists have no reserve of their own. They are read while no refresh runs, and so use the room that is kept for one. We have not measured them apart.
