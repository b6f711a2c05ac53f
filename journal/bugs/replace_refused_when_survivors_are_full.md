# replace_refused_when_survivors_are_full

**Found by:** a model testing the operator's tools

**How it showed:** A dead node could not be replaced while the survivors lacked the memory for its tiles.

**Cause:** It stayed a worker. See [running_node_can_be_replaced](running_node_can_be_replaced.md).

**Fix:** The same.

**Test:** `src/testing/simulation/members_test.cc`, `ASilentNodeIsReplacedThoughItIsStillAWorker`.
