# follower_repeats_rows_sent_as_tail

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A log's tail was sent by hand while its follower was paused. The follower then sent those rows again.

**Cause:** Its atlas was up to 30 seconds old.

**Fix:** The catalog lists the new logs of the hours in hand at each pass, and the atlas now takes their trails.

**Second fix:** Two runs that sent the same new rows at one moment both succeeded, since they moved two cursors. A piece that goes on below another log's end now first stores its own cursor at that place, and then stores the other's again, unchanged. Either that meets a conflict, or the other's next batch does. The loser reads again, finds the winner's cursor, and fences it off in turn. The fence alone would not do, since the loser could look before the winner's rows had landed.

**Cost:** Two empty batches for such a piece, and the log's follower reads its file again.

**Third fix:** A pipe passed the fence, since a long one cannot be read again. Its batch now keeps its rows' hashes until it is acknowledged, and the tail's cursor has both logs' hashes at the fork. At a fence the pipe finds that cursor, fences it off in turn, and leaves out the rows that its chain proves. Rows that a batch's end parts from their proof are unsure.

**Fourth fix:** A batch whose first rows were settled early, at a setback or a replay, had no unbroken chain, and passed the fence. It now keeps the settled rows' hashes too. A tail that replays its log's end keeps its first fork. A generic tensor cannot store the unproven rows as unsure, so there the pipe fails and names the line.

The parts of a batch that is too large keep their rows too, since any of them may meet the fence.

**Tests:** `AFollowerLeavesOutWhatItsTailHasSent`, `ALogAndItsTailMayBeSentAtOnce`, `APipeAndItsTailMayBeSentAtOnce` and `ALogMayOvertakeItsTail` in `src/tools/ingest/pieces_test.cc`.
