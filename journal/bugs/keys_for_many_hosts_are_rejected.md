# keys_for_many_hosts_are_rejected

**Found by:** a model testing the operator's tools

**How it showed:** With over 1,020 hosts, `tidecp keys` made a certificate that nobody accepts.

**Cause:** OpenSSL gives up when names times constraints pass 2^20, and the result was not checked.

**Fix:** Each new certificate is verified before anything is written. A larger cluster names its hosts by a wildcard, as
the error says.

**Test:** `tests/operations/test_up.py`, `test_keys_that_nobody_would_accept_are_refused`.
