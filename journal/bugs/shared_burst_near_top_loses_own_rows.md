# shared_burst_near_top_loses_own_rows

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A gateway's log shared 400 rows with another's, near its top. Its own 630 rows were left out, and the run exited with 1.

**Cause:** A log that meets [a landmark](../landmarks.md) so early is taken for a piece, whose unproven rows are left out if they are of the other log's time.

**First fix, in 0.7.0:** Those rows were put aside, and sent after all if the log went on for twice the longest way between two landmarks and met none. The edges of the burst counted twice, and a log with fewer rows of its own, under about a third of the other's, still lost them.

**Fix:** They are [stored as unsure](../unproven-rows.md). The cursor cannot tell them from a piece that lies between two landmarks.

**Tests:** `ALogKeepsItsOwnRowsAroundASharedBurstNearItsTop` and `APieceThatLacksAFewRowsIsNotSentAgain` in `src/tools/ingest/pieces_test.cc`.
