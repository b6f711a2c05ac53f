# known_good_scanner_hides_scattered_scan

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A known-good scanner hid a real scattered scan of the same hosts.

**Cause:** `BusyHosts` counts the cells of known-good sources too.

**Fix:** It leaves their cells out, and counts anew when the list changes.

**Test:** `Lookalikes.AKnownGoodScannerMakesNoHostBusy`.

**Cost:** With a known-good list, the count also reads each cell's source. We did not time that.
