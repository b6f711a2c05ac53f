# batch_hangs_behind_cut_link

K25, group 4.1. Found by a model checking clients' histories. In a cluster of 18, a node with a few cut links kept a third of its batches waiting for 20 s.

- **Cause.** It chose the batch's writer with no regard to links.
- **Fix.** It writes the batch itself if probes do not reach that writer, and stops waiting once they fail.
- **Test.** `HalfBroken.ANodeThatCannotReachSomeWritersKeepsNoBatchWaiting`.
- **Still so.** Above 64 nodes most links are not probed, so there the wait remains.
