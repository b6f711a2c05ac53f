# rest_of_refused_pipe_counts_twice

**Found by:** a model testing the clients

**How it showed:** A follower refused a JSON stream on a named pipe, since its rest could count twice. The writer paused for 3 s and went on. Its rest was sent as a new log, and 150 rows counted twice, with exit 1.

**Cause:** The pipe was closed so that the writer would fail, and opened again a second later. A writer that was idle in that second noticed nothing.

**Fix:** Nothing tells that writer from the next. So if a stream that had entries fails while it has a writer, the follower ends with exit 1, as it does on standard input. To read and discard the rest would let a lasting writer lose rows without end.

**Cost:** later writers wait until the follower is started again. End the old writer first, or its rest is [a piece](k9_piece_counts_twice.md).

**Test:** `test_a_refusal_under_a_writer_ends_the_follower` in `tests/ingest/test_ingest_pipes.py`.
