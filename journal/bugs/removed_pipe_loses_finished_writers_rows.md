# removed_pipe_loses_finished_writers_rows

**Found by:** a model testing the clients

**How it showed:** `cat log > p; rm p; mkfifo p` under `--follow p` lost 1 to 3 of 10 logs, with exit 1. It came with the fix of [named_pipe_loses_next_writers_rows](named_pipe_loses_next_writers_rows.md), and no release has it.

**Cause:** The follower lists its paths before it reads. It closed a pipe whose name had gone, with the rows in it.

**Fix:** A pipe is kept until it has neither bytes nor a writer. The watcher no longer reports a removed pipe as unread, since it cannot know that.

**Test:** in `tests/ingest/test_ingest_pipes.py`, `test_a_removed_pipe_is_read_to_its_end`, `test_a_removed_pipe_waits_for_the_writer_that_has_it_open` and `test_a_pipe_that_is_removed_while_it_is_read_is_no_failure`.
