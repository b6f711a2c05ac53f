# T3

**Found by:** a model reading the history of the tests

**Open.** The trap for lossy nodes after a power loss still loses a quarter of the packets. The original half is back as
a disabled test, which fails: see [K18](K18.md).

**Test:** `Reboots.DISABLED_NodesThatLoseHalfTheirPacketsOnlyDelayTheCluster`.
