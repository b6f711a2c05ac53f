# monitor_flaps_as_beacons

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** Above a million cells, a monitor with some popular hosts gave beacons that came and went.

**Cause:** A survey of beacons passes over popular destinations, so it counts fewer of the monitor's fibres than a full one.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
