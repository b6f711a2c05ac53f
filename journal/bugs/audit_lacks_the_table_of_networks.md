# audit_lacks_the_table_of_networks

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** `PUT /v1/networks` was logged with no body.

**Cause:** Bodies were skipped by the kind of work, which the table shares with batches.

**Fix:** Its first 16 KiB and its size are logged. So is each `GET` of a host.

**Test:** `test_the_audit_log_has_the_table_and_the_look_ups_of_hosts` in `tests/access/test_neighbours.py`.
