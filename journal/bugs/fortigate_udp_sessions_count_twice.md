# fortigate_udp_sessions_count_twice

**Found by:** a model testing the clients.

**How it showed:** A FortiGate logged beginnings, and its files were sent one by one. 200 UDP sessions counted as 308, with exit 0.

**Cause:** Their last record has the action `accept`, which was not read as an end.

**Fix:** For a FortiGate it is, also in CEF.

**Test:** `AFortiGatesUdpSessionSpansTwoLogs` in `src/tools/ingest/series_test.cc`.
