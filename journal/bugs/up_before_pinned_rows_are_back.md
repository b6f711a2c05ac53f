# up_before_pinned_rows_are_back

**Found by:** a model testing recorded histories under faults.

**How it showed:** A restarted node was `up` before it had its rows of pinned versions, and the next crash lost them.

**Cause:** The census ignored what its neighbours still owed it.

**Fix:** Pinned rows are in the fragment store: [How a pin is kept](../keeping-pins.md). A node is also `repairing` while it is owed rows of any
version.

**Test:** `src/testing/simulation/pins_test.cc`, `OutlastTheLossOfEveryDiskInTurn`.

**Cost:** `up` may come a little later.
