# abandoned_known_good_change_comes_back

**Found by:** a model testing the clients and connectors.

**How it showed:** `known-good --add X` waited for a paused node and succeeded at the next. `--remove X` succeeded too. The node woke, and put X back.

**Cause:** The command repeated at another node a request that has no id. So did `members add` and `members remove`, where a late removal could hit a new node with the same id.

**Fix:** `Cluster::change` fails over only with a read that a majority confirms. It sends the change to the node that answered, and repeats it only there, after a 503.
With no answer the command fails, and says that the node may yet make the change. Nodes are unchanged, so this works with those of 0.4.0.

**Not chosen:** A precondition in the request. Nodes of 0.4.0 would ignore it, and the members have no counter for it.

**Elsewhere:** A late pin has a name of its own and runs out, a late release names a pin that is done with, `verify` changes nothing, and batches have ids.

**Cost:** One more request. If the node fails between the read and its answer to the change, the command fails.

**Tests:** `test_a_change_that_a_node_may_yet_make_is_not_made_at_another` and `test_a_paused_node_is_left_no_change_to_make_when_it_wakes` in `tests/api/test_clients.py`.
