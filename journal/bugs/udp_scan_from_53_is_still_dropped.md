# udp_scan_from_53_is_still_dropped

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A scan of 200 ports was left out if the log's next row began the same source's next scan. And a run that ended after 14 probes lost those.

**Cause:** The new volley reset the score before the waiting rows were judged. At a run's end they are judged by the rows so far, and the cursor passes them.

**Fix:** A source remembers the row at which its last scan was over.

**Still open:** The probes above a run's end are lost if they are under twenty (`DISABLED_ARunMayEndAmongAScansFirstProbes`), and likewise where a Kafka consumer stops waiting. To stop the cursor above them would hold back a finished log's last rows for good. Nothing was built.

**Test:** `AScanCountsIfTheNextRowBeginsAnother` in `src/tools/ingest/series_test.cc`.
