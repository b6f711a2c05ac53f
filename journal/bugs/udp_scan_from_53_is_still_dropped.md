# udp_scan_from_53_is_still_dropped

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A scan of 200 ports was left out if the log's next row began the same source's next scan. And a run that ended after 14 probes lost those.

**Cause:** The new volley reset the score before the waiting rows were judged. At a run's end they are judged by the rows so far, and the cursor passes them.

**Fix:** A source remembers the row at which its last scan was over.

A cursor also lists the last 40 such rows that were judged only because the run ended. The next run reads them again, and sends those that now count with the batch that takes them off the list. To stop the cursor above them would hold back a finished log's last rows for good.

**Still open:** Under twenty probes at the end of a rotated file or of a pipe are lost (`DISABLED_ALogMayBeRotatedAmongAScansFirstProbes`), and likewise where a Kafka consumer stops waiting. No later run reads them together with the rest.

**Tests:** `AScanCountsIfTheNextRowBeginsAnother` and the two below it in `src/tools/ingest/series_test.cc`.

**Fixed in 0.8.0.** The probes before a log's end are stored as [unsure rows](../unsure-rows.md), and the cursor no longer lists them. `ALogMayBeRotatedAmongAScansFirstProbes` passes.
