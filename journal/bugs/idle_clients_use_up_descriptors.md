# idle_clients_use_up_descriptors

**Found by:** a tester of the core.

**How it showed:** Under a limit of 160 open files, idle clients left a node 40, and it ended when it could not open its control log.

**Cause:** The reserve was a quarter of a low limit, whatever the node needs.

**Fix:** The reserve is always 256, and clients are sure of only a sixteenth of the limit. **Cost:** under that limit and a crowd of idle clients, the script's batches took 5 s each.

**Test:** `test_idle_clients_leave_a_node_its_descriptors`.
