# tail_of_log_with_slow_device_counts_twice

**Found by:** a model testing the operator's tools. No release had it.

**How it showed:** Every fourth row of a log was from a device ten minutes behind. Its tail added 5,198 rows, although the run said that they were not sent again.

**Cause:** [A fix](stray_time_holds_pipes_for_a_minute.md) ended a log's time where eight rows in a row had reached, which was the slow device's time. Later rows passed for new.

**Fix:** The time ends at the log's latest row, but for up to seven that lie over half an hour beyond the rest. A row with the very latest time is not new either.

The test showed one more cause. The fall after a single stray row passed for the start of another feed, and the rows above it counted again with exit 0. A fall is now measured from the lesser of the last two times.

**Cost:** After a log with many rows from a fast clock, a new pipe's first rows wait for up to a minute again.

**Test:** `APieceMayHaveRowsOfAWrongClock` in `src/tools/ingest/pieces_test.cc`.
