# upgrade_with_longer_retention_drops_rows

**Found by:** a model testing the fixes to retention

**Open.** If `--retain-hours` is raised in the same restarts as the upgrade from 0.4.0, the old window stays. Rows before it are dropped, and counted in `outside_window`.

**Cause:** The record comes at protocol 4, whose state has no place to note that the window is too short.

0.4.0 never moves a window back. The manual says to lengthen retention after the upgrade.
