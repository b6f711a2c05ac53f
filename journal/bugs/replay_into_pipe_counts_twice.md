# replay_into_pipe_counts_twice

**Found by:** a model testing the clients

**How it shows:** Six JSON logs were written to a followed pipe, one writer each, with a node restart among them. Then they were written again. 400 of 600 rows counted twice.

**Cause:** The writers that came during the outage were read as one log. Written again by itself, each but the first of them is [a piece from its middle](k9_piece_counts_twice.md).

**Open in 0.5.0.** A pipe shows the end of a writer's bytes only to a reader that finds it empty before the next writer opens it. JSON Lines have no header that would show it instead. These were weighed, and not built:

- To close the pipe between writers makes the next one wait, but [loses the rows](named_pipe_loses_next_writers_rows.md) of one that comes before the close.
- To read the pipe into a file on a thread of its own would cover an outage, but not writers that come back to back.

Logs that may be sent again are safe as files in a followed folder.

**How it ended.** Right in an outage. A thread empties the pipe all the time, into a spool for each writer. A writer that opens the pipe before the last one has been seen to leave gives the same bytes as one writer would, which has [two readings](../cursor.md#bytes-with-two-readings).

**Tests:** `test_writers_that_come_in_an_outage_stay_apart` in `tests/ingest/test_ingest_pipes.py`.
