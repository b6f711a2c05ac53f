# monitor_flaps_as_beacons

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** Above a million cells, a monitor with some popular hosts gave beacons that came and went.

**Cause:** A survey of beacons passes over popular destinations, so it counts fewer of the monitor's fibres than a full one.

**Fix:** A survey of beacons now counts the other steady fibres of each caller that it would list. If they could make a sweep, it leaves that caller to the next full survey, and its destination too if that is listed.
To remember the last full survey's callers would have been cheaper, but wrong after each restart.

**Test:** `Lookalikes.ASurveyOfBeaconsAgreesWithAFullOneOnAMonitorOfPopularHosts`.

**Cost:** One more broadcast and sum, and a pass over the column of sources. Level 4 has no such message, so polls may still come and go during an upgrade from 0.4.0.
