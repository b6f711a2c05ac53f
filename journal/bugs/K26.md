# K26

**Found by:** a model testing wide clusters

**Open.** Above 64 nodes each node samples its links, so loss on the others is found only when they go silent. With 30%
loss between two groups of six nodes in 36, the worst wait for a version in four simulated episodes was 13, 72, 19 and
115 s, where the test allows 15.

**Tried, and undone:** Each node judged all its links by the resends of the traffic that they carry anyway, and teams
went round the lossy ones as they go round cut ones. The same episodes took 15, 30, 21 and 32 s, and one of eight
passed. Its logs show lossy links still in use after several attempts, so they are learnt too slowly. Judging sooner
would take the end of a partition for loss. On a real network congestion resends packets too, and the simulation
cannot show what that would do, so a fix that still failed was not worth that risk.

**Test:** `Links.DISABLED_AWideClusterFindsLossyLinksThatItDoesNotSample`.
