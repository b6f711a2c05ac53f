# follower_repeats_rows_sent_as_tail

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A log's tail was sent by hand while its follower was paused. The follower then sent those rows again.

**Cause:** Its atlas was up to 30 seconds old.

**Fix:** The catalog lists the new logs of the hours in hand at each pass, and the atlas now takes their trails.

**Still open:** Two runs that send the same new rows at the same moment, one as a log and one as its tail, both succeed. They move two cursors, and the cluster compares only one for each batch (`DISABLED_ALogAndItsTailMayBeSentAtOnce`).

**Test:** `AFollowerLeavesOutWhatItsTailHasSent` in `src/tools/ingest/pieces_test.cc`.
