# rerun_of_overlapping_exports_counts_twice

**Found by:** a model testing the clients. No release had it.

**How it showed:** Thirty exports overlapped by eight rows each. The same runs again stored 10,548 of 15,000 rows a second time, many with exit 0.

**Cause:** Each export was a piece, and extended the first one's cursor, which then dropped the landmarks that lay in it.

**Fix:** [Every log keeps a cursor of its own](../landmarks.md#a-piece-keeps-its-own-cursor).

**Cost:** A cursor for each piece that has new rows.

**Test:** `PieceTest.OverlappingExportsMayBeRunAgain` in `src/tools/ingest/pieces_test.cc`.
