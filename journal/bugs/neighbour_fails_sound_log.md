# neighbour_fails_sound_log

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** AWS's default records after a custom format, and JSON logs with a banner, failed.

**Cause:** Neither start was known to stand alone.

**Fix:** A first row that can be read only with no header takes none, and a first line that the file before has too is not torn.

**Test:** Two in `tests/ingest/test_ingest_neighbours.py`.
