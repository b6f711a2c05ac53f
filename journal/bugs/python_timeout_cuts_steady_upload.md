# python_timeout_cuts_steady_upload

**Found by:** a model testing the clients

**How it showed:** A batch whose upload took longer than `timeout` never got through.

**Cause:** One `sendall` has one deadline.

**Fix:** The body goes in pieces, with the same bound on unsent bytes as in
[ingest_never_finishes_on_slow_link](ingest_never_finishes_on_slow_link.md).

**Test:** `tests/api/test_clients.py`, `test_python_sends_for_longer_than_its_timeout_over_a_steady_link`.
