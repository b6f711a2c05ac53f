# commands_pick_a_dead_url

**Found by:** a model testing the clients

**How it showed:** With one dead URL of three, `export` or `verify` failed, and `status` said that a sound node was not
current.

**Cause:** They took the next URL in turn, and tried no other. So did `known-good` and `members`.

**Fix:** All go through `Cluster::ask`, which tries each of a few nodes at least once. An export starts a file again at
another node. A request that may take hours asks `/healthz` every 10 s, and leaves a node that has hung.

**Test:** `tests/api/test_clients.py`, `test_each_command_gets_past_a_dead_node` and
`test_a_long_request_leaves_a_node_that_has_hung`.
