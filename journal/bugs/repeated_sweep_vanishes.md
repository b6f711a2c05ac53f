# repeated_sweep_vanishes

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A sweep of port 445 at 4 flows a cell ended in its 12th hour, and was then no finding.

**Cause:** It passed for a monitor. The counts alone cannot tell the two apart.

**Fix:** A steady sweep stays listed, unless its port is that of a monitoring protocol. The port is the only evidence that the cells have for a monitor, and without evidence a missed scan is the worse mistake.

**Wrong guess:** We first listed twelve ports by which worms spread, and took a steady sweep of any other for a monitor. Scans go to any port, and monitors to few.

**Test:** `Lookalikes.ASteadySweepStaysListedOnAnyPortButThoseOfMonitors`.

**Cost:** A monitor that polls a block on another port, up to 8 times a bin, stays listed until it is marked known good, as in 0.4.0. A sweep that has the counts and the port of a monitor has the same cells as one, and ends.
