# port_scan_counts_ordinary_traffic

**Found by:** a model trying to break the fixes to findings and the HTTP interface.

**How it showed:** A port scan of 99 flows was given 26,680, and dated 19 hours early.

**Cause:** It counts all of its source's fibres to that host.

**Still open.** Release 0.4.0 has it too. We have not tried a fix.
