# many_joined_logs_abort_ingest

**Found by:** a model testing the clients and connectors.

**How it showed:** A join of 40,000 short logs aborted.

**Cause:** Finished threads kept their stacks until the upload was crowded.

**Fix:** They are awaited as they land, and an upload has at most `--jobs` of them.

**Test:** `src/tools/ingest/rotation_test.cc`, `AJoinMayHaveMoreLogsThanAProcessHasThreads`.

**Cost:** None.
