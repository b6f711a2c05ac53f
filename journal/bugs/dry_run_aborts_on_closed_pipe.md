# dry_run_aborts_on_closed_pipe

**Found by:** a model testing the clients and connectors.

**How it showed:** `--dry-run | head` aborted, and a full disk gave exit 0.

**Cause:** A failed write threw in a thread, or was not looked at.

**Fix:** A dry run ends at SIGPIPE, and any other failed write fails the file.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_dry_run_notices_that_its_output_is_lost`.

**Cost:** None.
