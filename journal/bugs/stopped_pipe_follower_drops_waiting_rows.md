# stopped_pipe_follower_drops_waiting_rows

**Found by:** a model testing the clients

**How it showed:** A follower of a named pipe with one-way flows was stopped while its writer was idle. One flow between like ports waited for its opposite, and the rows below it waited too. 200 of 220 rows were lost, with exit 0.

**Cause:** Waiting rows count as left for a later run, which a pipe does not have.

**Fix:** At a stop, such a pipe's log ends with what has been read, and the waiting rows are sent. If half a line is left, or entries that may begin a sent log, the follower exits with 1.

**Cost:** a reply between like ports counts as a request if the stop comes before its request, as at the end of any log.

**Test:** `test_a_stopped_follower_sends_the_rows_that_wait` in `tests/ingest/test_ingest_pipes.py`.
