# call_to_port_888_holds_up_follower

**Found by:** a model comparing recent fixes of `ingest` with 0.6.0, which did not have this bug.

**How it showed:** One unanswered UDP flow to port 888 held back the later rows of a quiet followed log. And a UDP flow to port 700 was reversed if the server's record began first.

**Cause:** Flows of ports 600 to 1023 waited 256 rows for their opposites, and their starts were trusted even with no flags.

**Fix:** Only a record with a SYN shows its start. It waits at most two minutes of the log's time.

**Cost:** With no flags, a call from such a port to a service other than NFS was taken for a reply, as in 0.6.0, until [a narrower rule](flagless_call_from_reserved_port_is_reversed.md).

**Test:** `UnpairedFlowsOfReservedPortsDoNotHoldUpAFollower` in `src/tools/ingest/series_test.cc`, and `test_a_reserved_port_may_be_the_server` in `tests/exporters/test_exporter_records.py`.
