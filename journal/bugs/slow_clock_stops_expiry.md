# slow_clock_stops_expiry

**Found by:** a model testing the stored cells

**How it showed:** With the root's clock ten days behind nothing expired, and that node dropped every row of the present
hour.

**Cause:** The window went by the root's clock, and a batch's horizon by its receiver's.

**Fix:** The window goes by the median clock, and a node asks a few workers for the time before it leaves a row out. See
[the decision](../agreed-retention.md).

**Test:** `SlowClock.AtTheRootDropsNoRowAndStopsNoExpiry` in `src/testing/simulation/retention_test.cc`, on 2, 3 and 5
nodes.

**Cost:** One round trip for a batch that has rows over a day ahead.

**Wrong guesses and what is left:** A cluster of one has no other clock. It drops such rows, and counts them.
