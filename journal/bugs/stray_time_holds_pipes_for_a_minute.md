# stray_time_holds_pipes_for_a_minute

**Found by:** a model testing the clients. No release had it.

**How it showed:** After a log with one future time, each new pipe sent nothing for up to a minute.

**Cause:** Rows within a sent log's time wait for its next landmark, and that time was a plain maximum.

**Fix:** It ends a minute after the latest time that eight rows in a row have reached. That [failed with a slow clock](tail_of_log_with_slow_device_counts_twice.md), and was replaced.

**Test:** `PieceTest.AStrayTimeHoldsUpNoLaterRows` in `src/tools/ingest/pieces_test.cc`.
