# rolling_upgrade_refuses_with_room

**Found by:** a model testing recent fixes

**How it showed:** Three nodes of 700 MB with 800,000 new hosts were upgraded from 0.4.0 in turn. Every batch then got 429, with "needs a higher limit for its first refresh".
The shares were equal, but the nodes asked for 771, 590 and 399 MB. A restart of all at the same limit ended it.

**Cause:** [That refresh is priced by labels](refresh_after_upgrade_passes_limit.md). A store keeps the labels of tiles that it held while its peers restarted, until its labels have doubled. They were priced too, and nothing freed them.

**Fix:** While the model is one of 0.4.0, a worker counts the labels that no cell names: after tiles have moved, and whenever its cells have changed by 1/32. If they are 1/16 of all or more, they are not priced, and it sheds them as a refresh starts.
In every run of that scene the refresh then ran, and peaked at 387 to 423 MB.

**Cost:** A pass over a node's cells for each count, until the first refresh after the upgrade. We did not time it on a large tensor.

**First try:** Only to leave them out of the price. They do take room: the first node peaked at 415 to 463 MB with them, and at 372 to 423 without.

**What is left:** After the refresh a node plans with [what it measured](upgrade_misjudges_memory.md), with room for a failure, and that scene is at the edge of 700 MB. Most runs went on to refuse with "is near its memory limit", also three at 780 MB.
In two that we traced, the first small batch raised one node's share from 9 to 13 MB with no new label. The measured rise is scaled by the share, so its need went from about 630 to 750 MB. We did not change that estimate. Such refusals are [a known issue](k21_three_small_nodes_refuse_for_good.md).

**Test:** `test_tiles_that_a_node_held_for_its_peers_do_not_hold_back_that_refresh` in `tests/upgrade/test_previous_protocol.py`, which waited in vain for the refresh without the fix.
Also `DeadLabelsAddNothingToTheFirstRefreshAfterAnUpgrade` and `ShedsEvenAFewDeadLabelsOnRequest`.
