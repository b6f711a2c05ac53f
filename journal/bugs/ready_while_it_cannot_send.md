# ready_while_it_cannot_send

**Found by:** a model testing recorded histories under faults.

**How it showed:** A node whose packets were lost said 200 to `/readyz` and 503 to every batch.

**Cause:** The two had separate tests.

**Fix:** Both use `Node::hindrance()`. A node is also not ready while its confirmations fail.

**Test:** `src/testing/simulation/pins_test.cc`, `ANodeThatIsLeavingIsNotReady` shows the shared test.

**Cost:** None.
