# T3

**Found by:** a model reading the history of the tests

**How it showed:** The trap for lossy nodes after a power loss lost a quarter of the packets, where it had lost half.

**Cause:** That hid [K18](K18.md).

**Fix:** The trap at half is back beside it, and passes.

**Test:** `Reboots.NodesThatLoseHalfTheirPacketsOnlyDelayTheCluster`.
