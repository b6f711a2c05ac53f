# half_written_log_counts_lasting_flows_again

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** 22 of 200 lasting flows counted again after a run on a half-written file.

**Cause:** A log that was begun takes the 48 flows of its own cursor in place of its forerunner's, and the shelf omitted those.

**Fix:** The shelf has them too.

**Cost:** A feed with only a few lasting flows now writes a page as well.

**Test:** `LastingFlowsOutlastARunOnAHalfWrittenFile` in `src/tools/ingest/series_test.cc`.
