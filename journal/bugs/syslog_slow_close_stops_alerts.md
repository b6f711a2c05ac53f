# syslog_slow_close_stops_alerts

**Found by:** a model testing the fixes of the connectors

**Showed:** A server that closed 1.3 s after the forwarder got the first event for ever. No release had this.

**Cause:** Every close later than a second was taken for a balancer's timeout. A longer pause does not shorten a constant delay.

**Fix:** After a late close, the next connection is held open for longer than that one lived. A timeout would close it meanwhile, so a close that again follows ours is an answer. That delay is allowed for from then on.

**Cost:** Such a server gets the first lines twice.

**Test:** `test_a_syslog_server_that_always_closes_late_gets_later_events` in `tests/alerts/test_delivery.py`

**What stays:** A balancer with no server, whose only timeout counts from our close, looks like a slow server.
