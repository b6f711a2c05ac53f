# follower_repeats_rows_sent_as_tail

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A log's tail was sent by hand while its follower was paused. The follower then sent those rows again.

**Cause:** Its atlas was up to 30 seconds old.

**Fix:** The catalog lists the new logs of the hours in hand at each pass, and the atlas now takes their trails.

**Second fix:** Two runs that sent the same new rows at one moment both succeeded, since they moved two cursors. A piece that goes on below another log's end now first stores its own cursor at that place, and then stores the other's again, unchanged. Either that meets a conflict, or the other's next batch does. The loser reads again, finds the winner's cursor, and fences it off in turn. The fence alone would not do, since the loser could look before the winner's rows had landed.

**Cost:** Two empty batches for such a piece, and the log's follower reads its file again.

**Still open:** A log that comes through a pipe passes the fence (`DISABLED_APipeAndItsTailMayBeSentAtOnce`). A long pipe cannot be read again, so to heed it would end a live feed.

**Tests:** `AFollowerLeavesOutWhatItsTailHasSent`, `ALogAndItsTailMayBeSentAtOnce` and `ALogMayOvertakeItsTail` in `src/tools/ingest/pieces_test.cc`.
