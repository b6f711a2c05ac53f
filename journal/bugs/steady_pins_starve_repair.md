# steady_pins_starve_repair

**Found by:** a model that read the code of pins

**Cause:** Those who waited for a pin always came before the repair of an older one. If a version comes out during every write, somebody always waits.

**Fix:** The two take turns.

**Test:** `Room.SteadyPinsLeaveTimeToRepairAnOlderOne` in `src/testing/simulation/room_test.cc`.

**Cost:** During repairs a pin may wait for one more model to be written.
