# removal_then_restart_loses_pinned_version

**Found by:** the manual, which listed it as a limit (K28), and then a model testing recorded histories under faults.

**How it showed:** After a removal, a rolling restart lost the pinned versions.

**Cause:** Nobody took the removed node's place as a holder.

**Fix:** [How a pin is kept](../keeping-pins.md).

**Test:** `src/testing/simulation/pins_test.cc`, `OutlastRemovalsAndThenAFailure`.

**Cost:** A removal waits until the pinned versions are safe without that node.
