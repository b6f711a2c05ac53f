# ready_while_leaving

**Found by:** a model testing recorded histories under faults.

**How it showed:** A node that was being removed said 200 to `/readyz` and 503 to every batch.

**Cause:** The two had separate tests.

**Fix:** Both use `Node::hindrance()`.

**Test:** `src/testing/simulation/pins_test.cc`, `ANodeThatIsLeavingIsNotReady`.

**Cost:** A leaving node no longer answers the resend of a batch that it knows.
