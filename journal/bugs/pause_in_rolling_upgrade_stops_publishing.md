# pause_in_rolling_upgrade_stops_publishing

**Found by:** a model testing the fixes to the fit

**How it showed:** With the root upgraded and the others on 0.4.0, a pause of 2 s in the stream hung a refresh, and publishing stopped.

**Cause:** The root asked for a full refresh in a field that 0.4.0 ignores, so the workers ran different collectives.

**Fix:** A pause starts a refresh only from protocol 5 on.

**Test:** `tests/upgrade/test_previous_protocol.py`, `test_a_pause_starts_a_refresh_only_once_every_node_is_upgraded`, which fails with that condition taken out.
Its stand-in for 0.4.0 only holds the protocol back, so it shows the refresh and not the hang. That was checked by hand with 0.4.0.
