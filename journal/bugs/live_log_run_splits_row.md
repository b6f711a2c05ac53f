# live_log_run_splits_row

**Found by:** a model testing the clients and connectors.

**How it showed:** A plain run on a growing log stored halves of lines, and no rerun could go on.

**Cause:** The unended last line was handed out, and the reader then went on from its middle.

**Fix:** A file is read up to the size at its listing. See [Unfinished lines](../unfinished-lines.md).

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_file_is_read_up_to_the_size_that_it_had`.

**Cost:** Rows written during a run wait for the next.
