# follow_never_retries_unopened_file

**Found by:** a model testing the clients and connectors.

**How it showed:** A file that could not be opened once was never sent.

**Cause:** Any failure closed it until it changed.

**Fix:** It is opened when it is listed, and a failure to open or read is tried again at each look. See
[Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_file_is_renamed_while_it_waits_for_its_turn`.

**Cost:** None.
