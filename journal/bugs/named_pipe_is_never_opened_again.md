# named_pipe_is_never_opened_again

**Found by:** a model testing the clients and connectors

**How it showed:** After one writer with no output, `--follow PIPE` never opened the pipe again. Later writers hung, with no message.

**Cause:** A closed pipe was opened again when its time stamp changed. An empty writer does not change it, and the next one waited for a reader.

**Fix:** [The pipe stays open](named_pipe_loses_next_writers_rows.md), and is read when it has bytes.

**Test:** `test_a_writer_with_no_output_holds_up_no_other` in `tests/ingest/test_ingest_pipes.py`.
