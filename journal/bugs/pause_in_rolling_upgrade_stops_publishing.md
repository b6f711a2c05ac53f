# pause_in_rolling_upgrade_stops_publishing

**Found by:** a model testing the fixes to the fit

**How it showed:** With the root upgraded and the others on 0.4.0, a pause of 2 s in the stream hung a refresh, and publishing stopped.

**Cause:** The root asked for a full refresh in a field that 0.4.0 ignores, so the workers ran different collectives.

**Fix:** A pause starts a refresh only from protocol 5 on.

**Test:** None in the project, whose tests have no program that speaks protocol 4. It was checked by hand with 0.4.0.
