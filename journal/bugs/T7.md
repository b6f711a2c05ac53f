# T7

**Found by:** a model reading the history of the tests

**Fixed in part.** `./dev test` runs the tests of backlogs and of forgotten ids wherever it has 16 cores, so CI does. The
memory reserve has tests again: see [k21](k21_small_node_refuses_for_good.md) and
[K30](k30_full_cluster_stops_after_two_losses.md).

The tests of pressure, the long one of relays and the soak stay on request. One test of pressure took eight minutes on a
busy machine, and the other depends on the machine's speed: with `--pressure-seconds 10` it used up its 30 million
entries in the first phase, and failed for that.

**Test:** Those tests themselves.
