# python_stays_on_hung_node

**Found by:** a model testing the clients

**How it showed:** With `patience` no longer than `timeout`, every call went to the same paused node.

**Cause:** One attempt used up the patience, and the error was raised before the client moved on.

**Fix:** It moves on first. While other nodes are untried, an attempt gets at most half of the time that is left.

**Test:** `tests/api/test_clients.py`, `test_python_leaves_a_hung_node_within_one_call`.
