# python_clients_block_each_other

**Found by:** a model testing the clients

**How it showed:** A client of a sound cluster waited out the patience of another client, whose cluster was away.

**Cause:** Before Python 3.12, a `cached_property` has one lock for all instances.

**Fix:** A plain attribute.

**Test:** `tests/api/test_clients.py`, `test_a_python_client_that_waits_holds_up_no_other`.
