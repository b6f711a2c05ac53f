# known_good_scanner_hides_scattered_scan

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A known-good scanner hid a real scattered scan of the same hosts.

**Cause:** `BusyHosts` counts the cells of known-good sources too.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
