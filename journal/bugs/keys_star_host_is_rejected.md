# keys_star_host_is_rejected

**Found by:** a model testing the operator's tools

**How it showed:** `--host '*'` made a certificate that its own authority forbids.

**Cause:** A star with no domain after it has no constraint, and the result was not checked.

**Fix:** As for [keys_for_many_hosts_are_rejected](keys_for_many_hosts_are_rejected.md).

**Test:** `tests/operations/test_up.py`, `test_keys_that_nobody_would_accept_are_refused`.
