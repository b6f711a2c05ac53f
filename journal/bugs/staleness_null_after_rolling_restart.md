# staleness_null_after_rolling_restart

**Found by:** a model testing recorded histories under faults (K31).

**How it showed:** After a rolling restart no node knew how stale a pinned version was.

**Cause:** Bounds were in memory, and borrowed only on request.

**Fix:** [Staleness across restarts](../staleness-across-restarts.md).

**Test:** `src/testing/simulation/pins_test.cc`, `OutlastTheLossOfEveryDiskInTurn`, which reboots each machine.

**Cost:** A node that starts asks its peers before it is `up`.
