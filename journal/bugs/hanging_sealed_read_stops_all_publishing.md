# hanging_sealed_read_stops_all_publishing

Found by a model testing the core. With default settings, once an hour is sealed, hanging reads on one node of three stop all ingest and publishing, with all nodes `up`.

- **Cause.** CachedFile::read_locally (src/engine/files/cached_file.cc) has no deadline and never turns to the coded copy, so the refresh that the gate waits for never ends. The leader sees a hanging disk only in writes of batches (Report::storing_for in Setbacks::watch). There is no history here, so a deadline for filings would not mend it.
- **Fix.** That of [hanging_reads_stop_all_publishing](hanging_reads_stop_all_publishing.md) covers these reads too: the leader leaves the node out.
- **Test.** `HalfBroken.ANodeWhoseReadsOfSealedCellsHangIsLeftOut`.
