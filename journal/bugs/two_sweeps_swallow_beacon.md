# two_sweeps_swallow_beacon

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A beacon was dropped for a host scan that did not count it.

**Cause:** `Reach::has` tests a scan's hosts and ports apart, and not as pairs.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
