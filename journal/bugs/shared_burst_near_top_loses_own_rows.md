# shared_burst_near_top_loses_own_rows

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A gateway's log shared 400 rows with another's, near its top. Its own 630 rows were left out, and the run exited with 1.

**Cause:** A log that meets [a landmark](../landmarks.md) so early is taken for a piece, whose unproven rows are left out if they are of the other log's time.

**Fix:** Those rows are put aside. An edited piece soon meets another landmark. A log that goes on within the other's time for twice the longest way between two landmarks, and meets none, is no piece, and they are sent after all. The run still fails, and says so.

**Cost:** The shared rows between the burst's ends and the nearest landmarks count twice.

**Still open:** A log with fewer rows of its own, under about a third of the other's, still loses them (`DISABLED_AShortLogKeepsItsOwnRowsAroundASharedBurst`). The cursor cannot tell them from a piece that lies between two landmarks. The run fails, and names the lines.

**Tests:** `ALogKeepsItsOwnRowsAroundASharedBurstNearItsTop` and `APieceThatLacksAFewRowsIsNotSentAgain` in `src/tools/ingest/pieces_test.cc`.
