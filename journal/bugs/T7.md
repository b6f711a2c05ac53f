# T7

**Found by:** a model reading the history of the tests

**Fixed in part.** `./dev test` runs the test of forgotten ids wherever it has 16 cores, so CI does. The
memory reserve has tests again: see [k21](k21_small_node_refuses_for_good.md) and
[K30](k30_full_cluster_stops_after_two_losses.md).

The tests of pressure, the long one of relays and the soak stay on request. One test of pressure took eight minutes on a
busy machine, and the other depends on the machine's speed: with `--pressure-seconds 10` it used up its 30 million
entries in the first phase, and failed for that.

The tests of backlogs were tried in CI with 3 million entries. They passed twice on a busy machine, but on a quiet one a
load ended before its fault. They depend on speed, so they stay on request until they hold their load back by themselves.

**Test:** Those tests themselves.
