# join_sends_admin_token_in_clear

**Found by:** a model testing the operator's tools

**How it showed:** With `--credentials` and `--join http://...`, the admin token crossed the wire unencrypted once a
second.

**Cause:** The client added its token whatever the scheme. So did every command, and the Python client.

**Fix:** Both clients send a token only over TLS, and a node with credentials refuses an `http://` contact by name.

**Test:** `tests/access/test_guards.py`, `test_no_token_is_sent_in_the_clear`, and `test_a_token_is_not_sent_in_the_clear` in
`tests/api/test_python_client.py`.

**Cost:** A local proxy that adds TLS must now add the token too.
