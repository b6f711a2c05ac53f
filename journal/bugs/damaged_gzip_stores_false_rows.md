# damaged_gzip_stores_false_rows

**Found by:** a model testing the clients and connectors.

**How it showed:** One wrong bit stored flows that never happened.

**Cause:** The checksum comes after the rows, and batches went before it.

**Fix:** `Input::test_gzip` reads the file to its end first. Gzip data from a pipe is still sent as it comes.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_damaged_gzip_gives_nothing`.

**Cost:** Each gzip file is unpacked twice.
