# console_scan_shows_ordinary_cells

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** The page of a scan of 199 flows began its cells with 10,900 ordinary ones.

**Cause:** It read every pair of the scan's hosts and ports, in every bin.

**Fix:** It leaves out other bins, and for a host scan the fibres that are too heavy for a probe. If what remains has more flows than the finding, or was not read whole, a note says that other cells may be among them.

**Test:** `test_a_scans_page_leaves_out_its_sources_ordinary_traffic`.
