# pipe_rerun_needs_tmp_as_large_as_stream

**Found by:** a model testing the clients and connectors.

**How it showed:** A pipe could not be resumed with a small /tmp.

**Cause:** All that matched was kept in a temporary file, and a failed write was fatal.

**Fix:** The copy is given up when it fails or passes 1 GiB. Only a race with another sender needs it, and that then asks for
a rerun.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_pipe_needs_no_room_for_a_temporary_file`.

**Cost:** None.
