# old_opposite_reverses_one_way_flows

**Found by:** a model testing the clients and connectors.

**How it showed:** One unpaired NTP reply reversed all later calls.

**Cause:** A request was remembered with no time.

**Fix:** Within one class of ports, and except in TCP, opposites begin within 30 s of each other. TCP keeps no bound, since a
long connection has later records and its ports are not used again.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_an_old_call_does_not_reverse_later_ones`.

**Cost:** A log that 0.4.0 read otherwise is refused at a rerun, with its line.
