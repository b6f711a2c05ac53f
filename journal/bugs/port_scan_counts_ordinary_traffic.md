# port_scan_counts_ordinary_traffic

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A port scan of 99 flows was given 26,680, and dated 19 hours early.

**Cause:** It counts all of its source's fibres to that host.

**Fix:** A scan leaves out the ports with over 8 times the flows of the host's 20th busiest, if 20 remain. Whether it is a scan is judged as before.

**Why not only probes,** as for a host scan: a scan with 9 flows a port would vanish, and a mail client with one flow an hour would still date it.
Against the 20th busiest port, at most 19 are left out, which are too few to be a scan of their own. So a scan that repeats its favourite ports keeps them.

**Test:** `Lookalikes.APortScanLeavesOutThePortsInOrdinaryUse`, `Lookalikes.APortScanKeepsThePortsThatItRepeats`, and `tests/findings/test_finding_rules.py`.

**What is left:** Use of up to 8 flows in all cannot be told from a slow scan, and counts. During an upgrade from 0.4.0, so does any use by a source that spans tiles.
