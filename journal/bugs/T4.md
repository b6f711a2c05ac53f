# T4

**Found by:** a review of the tests that were changed after a failure.

**How it showed:** The checker excused null staleness once most nodes had restarted or joined, and skipped `allow_stale` reads.

**Cause:** It was widened to fit K31.

**Fix:** It excuses only a stale read from a node that has confirmed nothing since its own fault, and records of machines that may all have rebooted.
See [Staleness across restarts](../staleness-across-restarts.md).

**Test:** `tests/checks/test_checker.py`, `test_only_a_node_that_cannot_ask_may_not_know_its_staleness`.

**Cost:** None.

Our first form forgot the test hosts, whose power cuts are real for their files, and `test_the_power_and_disks_fail` failed. A record now lists its losses of power, and one of
every node at once excuses the versions up to the first after it.
