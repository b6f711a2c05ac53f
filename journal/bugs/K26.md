# K26

**Found by:** a model testing wide clusters

**Open.** Above 64 nodes each node samples its links, so loss on the others is found only when they go silent. For the
same reason a node cannot tell that it is cut off from a batch's writer, which is the rest of K25. No fix was tried.

**Test:** The two disabled tests in `src/testing/simulation/links_test.cc`. Both fail.
