# named_pipe_loses_next_writers_rows

**Found by:** a model testing the clients and connectors

**How it showed:** With `--follow PIPE` and one writer after another, a writer that came while the last one's rows awaited their acknowledgement wrote with success, and its rows vanished with no message: 600 to 1,500 of about 3,000. 0.4.0 has it.

**Cause:** The pipe was closed after that acknowledgement, and the kernel discards what is in a pipe when its last descriptor closes.

**Fix:** The follower keeps one descriptor, and begins a new log whenever it has bytes after an end. At a stop it sends what finished writers have left, and fails if other rows remain. The pipe is closed only when a stream fails before its end, and a failed stream fails the run, whatever follows it.

**Cost:** a writer no longer waits for the follower to open the pipe, so more writers are read as one stream: all those of an outage, for one. An idle follower looks at its pipe every 10 ms.

**Test:** in `tests/ingest/test_ingest_pipes.py`, `test_writers_that_come_before_the_last_ones_acknowledgement_are_read`, `test_a_stopped_follower_sends_what_a_finished_writer_left` and `test_a_refused_writer_fails_the_follower_and_the_next_is_read`.
