# The log was sized by the root's share

**Found** in the log of the load of the full size, on 48 machines.

**How it showed.** A save began after 49.1 GB of log, just before the first bin would have been sealed. It wrote 23 GB of whole bins, in 71 s.

**Cause.** The schedule took the root's cells times the workers for the tensor. Shares now follow speed, and the root had 61% of an even one. That gives a limit of 48.4 GB, where all cells give over 80.

**Fix.** It sums the workers' tallies.

**Test.** `Scenario.ALoadsLogIsNotSizedByTheRootsSmallShare`.
