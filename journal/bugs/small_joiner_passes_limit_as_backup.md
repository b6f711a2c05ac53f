# small_joiner_passes_limit_as_backup

**Found by:** a model testing the fixes to memory limits

**How it showed:** A small node that got no tiles still passed `--memory-limit-mb`, and the cluster then refused batches.

**Cause:** It backed up its neighbour's rows.

**Fix:** [A version lists only the workers that take tiles](../room-for-a-minority.md#small-members), and one of those stores pinned rows. In the script it peaks at 35 of 100 MB.

**Test:** `CapacityTest.ASparedWorkerHoldsNoRowsAndAnOwnerIsNeverSpared`, and the first test in `tests/memory/test_room_for_failures.py`.

**Cost:** If only one node has tiles, rows that are not pinned cannot be read while it is down.
