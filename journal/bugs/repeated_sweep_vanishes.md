# repeated_sweep_vanishes

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A sweep of port 445 at 4 flows a cell ended in its 12th hour, and was then no finding.

**Cause:** It passed for a monitor. The counts alone cannot tell the two apart.

**Fix:** On twelve ports by which worms spread, nothing passes for a monitor.

**Test:** `Survey.NeverTakesAWormForAMonitor`.

**What is left:** On other ports such a sweep still ends, and a monitor of those twelve stays listed until it is marked known good.
