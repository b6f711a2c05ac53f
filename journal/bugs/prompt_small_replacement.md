# prompt_small_replacement

**Found by:** a model testing the core

**How it showed:** A machine with a limit of 64 MB replaced one of three large ones, which held a million cells, before any version had come out without the old machine.

- While the other two were recovering and refreshing, it got no tiles, but peaked at 96 to 107 MB.
- When all had stopped and it started with the other two, it got a third of the tiles and peaked at 140 to 155 MB. A minute later batches still got 429.

If a version without the old machine came first, it peaked at 27 and 34 MB.

**Cause:** The latest placement still names the id, and the ledger cannot tell a smaller machine from a restart of the old one.
So `may_lack_room` lets the copies of rows through, which is a hole in [an earlier fix](small_replacement_passes_memory_limit.md), and `best_deal` and `State::on(SparingAttempt)` never spare it.

**Open.** One fix was built and dropped: a member that has booted since the latest version counted as owning no tiles. The small machine then peaked at 27 and 36 MB.
But an ordinary restart of all then spared a smaller node too. Nodes of 460, 460 and 235 MB with 200,000 cells refused batches for the 75 s that were watched, and took them without the change (one run each).
That is [another open bug](restart_of_far_smaller_node_shrinks_room.md), with a more common trigger.

These were not built:

- To go by the audit, which tells an empty disk. It races with the copies and with the attempt.
- To mark the id at `--replace`. That would spare a node of 235 MB that replaces its like in the cluster above, and delay the copies of every replacement.
- To record each member's limit before its `Boot`, and count only one whose limit has fallen as new. That looks sound, but needs a new record in the control log at a node's start.

**Tests:** `SmallReplacement.DISABLED_GetsNoRowsWhileTheOthersRecover` and `DISABLED_GetsNoTilesAfterAStopOfAll` in `simulation_test`, which are expected to fail. Both passed with the dropped fix.
`GetsNoRowsAndNoTilesAfterAVersionWithoutTheOldMachine` shows that waiting for a version avoids the bug.

**How it ended:** Fixed in 0.6.0 by [prices and budgets](../memory-budgets.md). Each boot records its room. Copies go only to a node that has room for them, and the leader may spare an owner of tiles. Both tests are enabled.
