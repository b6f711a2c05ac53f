# expired_nfdump_file_repeats_the_rest

**Found by:** a model testing followers and pipes.

**How it showed:** `nfdump -R` sent its whole folder again whenever the oldest file had expired.

**Cause:** A log was known only by its first rows.

**Fix:** [Landmarks](../landmarks.md). The new rows are sent, and none twice.

**Cost:** The run fails, since the rows above the first landmark cannot be checked. It passes if the folder begins where an earlier run's new rows did. With a run for each new file, that is so once the folder has turned over. For any other top, a check would need a mark of every row. Each router's new rows are sent either way.

**Tests:** `ALogThatLosesItsTopGoesOnAtItsEnd`, `AFolderThatExpiresAFileForEachRunPassesOnceItHasTurnedOver` and `FeedsThatLieOneBelowTheOtherEachLoseTheirTops` in `src/tools/ingest/pieces_test.cc`.
