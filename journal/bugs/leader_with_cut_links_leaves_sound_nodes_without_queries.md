# leader_with_cut_links_leaves_sound_nodes_without_queries

Found by a model testing cut links. A leader of five lost two links and kept its work. Those two peers lost theirs for good, stayed ready, and failed every query.

- **Cause.** One worker outweighed any number of other nodes, and readiness asked only for the leader.
- **Fix.** A worker makes way for two. A node that is left out is ready only while it reaches every worker.
- **Test.** `Links.ANodeThatLacksTwoLinksMakesWayForBothPeers`.
