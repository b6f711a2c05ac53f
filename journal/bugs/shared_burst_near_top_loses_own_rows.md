# shared_burst_near_top_loses_own_rows

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A gateway's log shared 400 rows with another's, near its top. Its own 630 rows were left out, and the run exited with 1.

**Cause:** A log that meets [a landmark](../landmarks.md) so early is taken for a piece, whose unproven rows are left out if they are of the other log's time.

**Still open:** No fix was tried.

**Test:** `DISABLED_ALogKeepsItsOwnRowsAroundASharedBurstNearItsTop` in `src/tools/ingest/pieces_test.cc`.
