# busy_log_after_its_tail_counts_twice

**Found by:** a model testing recent fixes to `ingest`.

**How it showed:** A log of 100 rows a second was sent, then its grown tail, then all of it. The 2,000 new rows counted twice, with exit 0.

**Cause:** A tail [has its own cursor](../landmarks.md), and its opening and landmarks were ignored as chance, since each lay within one second.

**Fix:** They count if that log has proved to be a piece: its opening, and the landmark where its own rows begin.

**Cost:** One more look-up where a row above a cursor is another log's first.

**Test:** `ABusyLogGoesOnBelowWhatItsTailHasSent` and `ALogAndItsTailMayBeSentInTurn` in `src/tools/ingest/pieces_test.cc`.
