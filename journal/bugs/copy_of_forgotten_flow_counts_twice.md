# copy_of_forgotten_flow_counts_twice

**Found by:** the design of [forgotten connections](../forgotten-connections.md).

**How it showed:** If one router's file had more flows than `ingest` remembers, a second router's copies of them all counted, with exit 0.

**Cause:** The files are read one after another, and the memory forgets its oldest connections.

**Fix:** `parsers/departed` keeps the start of each forgotten connection in 8 bytes, for as long as a copy may come. Beyond 12 million, the log that may have copies fails and names the line.

**Still open:** Those copies do count (`DISABLED_CopiesCountOnceInFilesOfAnySize`). A merge of the files by time would need no such memory, and was not built.

**Tests:** `RoutersTest` in `src/tools/ingest/series_test.cc`.

**Fixed in 0.8.0.** Beyond that memory, a possible copy is one of the [unsure rows](../unsure-rows.md), and the run no longer fails. `CopiesCountOnceInFilesOfAnySize` passes.
