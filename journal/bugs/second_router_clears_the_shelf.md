# second_router_clears_the_shelf

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** With two routers' hourly files in turn, lasting flows beyond 48 counted again each hour.

**Cause:** The routers share the shelf's pages, and a log erased all that was half an hour older than its own end.

**Fix:** Entries expire by the log's start, and only once the day has pages for 32,768.

**Cost:** A day's pages grow to that size before any room is used again. Beyond it, a router whose logs are sent over half an hour behind another's can still lose its entries.

**Test:** `TwoRoutersHourlyFilesKeepEachOthersLastingFlows` in `src/tools/ingest/series_test.cc`.
