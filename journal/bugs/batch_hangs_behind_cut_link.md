# batch_hangs_behind_cut_link

K25, group 4.1. Found by a model checking clients' histories. In a cluster of 18, a node with a few cut links kept a third of its batches waiting for 20 s.

- **Cause.** It chose the batch's writer with no regard to links.
- **Fix.** It takes the next writer that probes reach, and turns to another once they fail. Above 64 nodes most links are not probed, so a writer that has not answered for a second is probed from then on.
- **Test.** `HalfBroken.ANodeThatCannotReachSomeWritersKeepsNoBatchWaiting`.
  Above 64 nodes, `Links.InAWideClusterANodeThatCannotReachSomeWritersKeepsNoBatchWaiting`.
- **Wrong guesses.** Writing the batch on the node itself fails if its link to the leader is among the cut ones. Probing only a writer that is not heard misses a link that is cut one way.
