# monitor_stays_a_host_scan_in_short_window

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** With under 12 bins retained, a monitor stays a host scan.

**Cause:** `is_probe` wants 12 stored bins.

**Fix:** Three quarters of the retained bins are enough, from 3 to 12. A quarter is spared because the last bin is still filling and a poll may be lost. The workers take the retention from the root.

**Test:** `Lookalikes.AMonitorIsKnownInAShortWindow`, and `test_a_monitor_is_known_in_a_short_window_and_a_repeated_sweep_stays`.
