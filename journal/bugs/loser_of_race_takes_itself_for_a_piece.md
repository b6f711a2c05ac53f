# loser_of_race_takes_itself_for_a_piece

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** Two logs with one first row were sent at once. The loser lost 500 of its 501 rows, and reruns exited with 0.

**Cause:** Its trail was noted in the atlas before the cluster had refused the batch. Under its next number, the log met its own landmarks in the winner's name.

**Fix:** A reading that fails takes its trails back.

**Cost:** The atlas is listed again after a conflict or an outage.

**Test:** `TheLoserOfARaceIsNoPieceOfItself` in `src/tools/ingest/pieces_test.cc`.
