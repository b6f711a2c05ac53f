# moving_beacon_is_lost_among_other_traffic

**Found by:** a tester of 0.8.0's answers.

**How it showed:** beside 30 sessions of its source, a beacon of 12 flows an hour over six addresses was not listed.

**Cause:** the search took the 24 candidates with the most flows.

**Fix:** with over 12 candidates there is one search for each doubling of a ceiling on a cell's flows. No cell of a beacon is heavier than its level, so some ceiling shuts out the heavy sessions, and the slight calls rank below the beacon. The number of searches counts against the evidence.

**Test:** `Beacons.AMovingOneIsListedAmongHeavierAndSlighterTraffic` in `src/findings/scenes/exceptions_test.cc`.

To rank by bins instead would lose a beacon to slight calls in many bins, so it was not tried. The first attempt split only the groups that a search had no room for. Its test passed, and the script still failed: a worker's one search among 36 tracks missed the beacon.
