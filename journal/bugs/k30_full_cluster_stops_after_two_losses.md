# k30_full_cluster_stops_after_two_losses

**Found by:** a model testing cells and memory (K30)

**How it showed:** A full cluster of five that lost two nodes did not publish what it had acknowledged until one returned.

**Cause:** Room was kept for one failed peer only.

**Fix:** [It is kept for a largest minority](../room-for-a-minority.md), and survivors that kept it always go on.

**Test:** `test_a_full_cluster_publishes_after_losing_two_of_five` in `tests/memory/test_room_for_failures.py`. A test of `ChoiceTest` and the scene of
`Members.ASilentNodeIsReplacedThoughItIsStillAWorker` rested on the stall. They now use a cluster that filled up under the old reserve.

**Cost:** Five nodes hold a quarter fewer cells, nine 37% fewer, and very many half. A cluster that 0.4.0 filled has no such room until it is given more memory.
