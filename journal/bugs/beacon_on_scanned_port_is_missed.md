# beacon_on_scanned_port_is_missed

**Found by:** a tester of 0.8.0's answers.

**How it showed:** a worm's six calls an hour to its controller on the port that it scans were no beacon.

**Cause:** any steady caller that a scan counted was dropped, so that a repeated scan would not be listed as many beacons.

**Fix:** a caller stays if it has over four times the flows of the scan's usual fibre. That holds for the victims of a port scan too. A scan that repeats all its probes has no such caller.

**Test:** `Beacons.AWormsControllerIsOneOnAScannedPortOrHost` in `src/findings/scenes/exceptions_test.cc`.
