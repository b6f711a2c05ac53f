# cut_links_block_thirteen_nodes_after_reboot

**Found by:** a model testing the fixes to agreement

**How it showed:** After a power loss, two nodes of 13 that each heard one peer blocked the cluster, despite the fix for [K18](K18.md).

**Cause:** Copies always went through the eight members that follow their target, so from ten nodes on some were never tried.

**Fix:** The first of the eight is then drawn anew for each message.

**Test:** `Reboots.CutLinksOnlyDelayAClusterWhicheverNodesAreStillHeard`.

**Cost:** A given carrier gets only its share of the copies, so such a wait grows with the cluster.
