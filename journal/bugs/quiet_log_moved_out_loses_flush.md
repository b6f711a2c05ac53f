# quiet_log_moved_out_loses_flush

**Found by:** a model testing the clients and connectors

**How it showed:** A log that had been quiet for ten minutes was moved out, and its writer flushed 3 s later. Those rows were lost in silence. 0.4.0 passes.

**Cause:** The ten minutes for which such a file is watched counted from its last write.

**Fix:** They count from the move too, and a file is kept for as long as a writer has it open. A deleted file with no writer need not wait.

**Test:** `RotationTest.AFileThatIsMovedAwayIsFollowedForAsLongAsItsWriterHasIt`.
