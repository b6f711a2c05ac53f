# ingest_never_finishes_on_slow_link

**Found by:** a model testing the clients

**How it showed:** Over 4 Mbit/s, the second batch was started again for ever.

**Cause:** One timeout covered the whole upload.

**Fix:** The timeout is for each write. The kernel may hold only 128 KiB unsent, or the wait for the reply would time
out while megabytes drained.

**Test:** `Connection.AnUploadThatMovesIsNotSilent` in `src/tools/client/sender_test.cc`.
