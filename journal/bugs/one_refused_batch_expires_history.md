# one_refused_batch_expires_history

**Found by:** a model testing the core under faults

**How it showed:** A node with retention that needed 37 of its 140 MB dropped 120,000 of 120,030 acknowledged cells after one
large batch got 429. The other 30 were strays in a much later bin. A brief "near its memory limit" did the same.

**Cause:** `WindowSchedule` took any refusal for a full cluster at once, also one that was not for room. A bin of a full
cluster ends the window with 0.01% of the mean bin's cells, rather than 1%.

**Fix:** Only refusals for room count, and only once they have lasted 10 s. They add up until a batch gets in between
them, so that a sender that pauses between its tries still gets the window moving. Time in which the root cannot look,
as in a refresh, counts for 2 s at most.

**Cost:** A full cluster begins to move its window 10 s later, and counts anew when the computation restarts. One that is
refused for another cause keeps the ordinary rule. A cluster that stays full still lets such strays end its window.

**Test:** `src/testing/simulation/retention_test.cc`, the `StrayBin` tests.
