# absent_joiner_counts_as_heir

**Found by:** a model reading the fixes to memory

**How it showed:** A full cluster of four refused a removal with 409. After a fifth node had enrolled and never started, the same removal got 202, and left three nodes with no room for a failure.

**Cause:** `can_hold` counted all members that are not leaving. So did the choice of which nodes to spare.

**Fix:** Both count only voters and workers.

**Cost:** None.

**Test:** `AJoinerThatNeverStartedIsNoHeirAfterARemoval` and `NorDoesItChangeWhoIsSpared` in `src/cluster/leader/capacity_test.cc`.
