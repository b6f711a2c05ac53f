# monitor_stays_a_host_scan_in_short_window

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** With under 12 bins retained, a monitor stays a host scan.

**Cause:** `is_probe` wants 12 stored bins.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
