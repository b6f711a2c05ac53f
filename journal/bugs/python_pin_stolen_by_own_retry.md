# python_pin_stolen_by_own_retry

**Found by:** a model testing the clients

**How it showed:** A version expired 13 s into `with client.pin(300)`.

**Cause:** Every attempt had the same name. A paused node woke, carried out the abandoned attempt, and so moved the pin.

**Fix:** The client gives no name, so each attempt gets its own from the node. An abandoned pin runs out by itself.

**Test:** `tests/api/test_clients.py`, `test_an_abandoned_attempt_does_not_move_a_python_pin`.
