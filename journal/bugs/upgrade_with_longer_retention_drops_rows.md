# upgrade_with_longer_retention_drops_rows

**Found by:** a model testing the fixes to retention

**How it showed:** `--retain-hours` was raised in the same restarts as the upgrade from 0.4.0. The old window stayed,
and rows before it were dropped and counted in `outside_window`.

**Cause:** The record came at protocol 4, whose state has no place to note that the window is too short.

**Fix:** Below protocol 5 the leader records a longer retention as none, which that state can hold. A window with no
retention is opened as soon as the protocol rises, and the real value follows.

**Test:** `RetentionTest.WhenItIsLengthenedDuringAnUpgradeTheWindowOpensAfterIt`. The first script, with the real 0.4.0,
passes too.

**Cost:** Nothing expires from the first such restart until the last node is upgraded.

The first idea was to open every window when the protocol rises. That would cost every cluster with retention a save of
the whole tensor, and hold up late rows meanwhile.
