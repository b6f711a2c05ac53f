# client_port_2049_reverses_imaps

**Found by:** a model comparing recent fixes of `ingest` with 0.6.0, which did not have this bug.

**How it showed:** Calls from port 2049 to IMAPS, LDAPS and rsync were stored as calls to NFS.

**Cause:** 2049 was the server against every port from 600 to 1023.

**Fix:** Where both ports are a service's, the SYN that began first is the request. If times cannot tell, a service that is called through NAT goes before NFS, and NFS before one for management. The mount service's port, 20048, counts as NFS's.

**Cost:** An NFS client on one of those nine ports is reversed if the times cannot tell, as in 0.6.0.

**Test:** `test_a_reserved_port_may_be_the_server` in `tests/exporters/test_exporter_records.py`.
