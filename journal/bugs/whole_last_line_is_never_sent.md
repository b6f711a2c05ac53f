# whole_last_line_is_never_sent

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** A whole last row with a small count and no line end was never sent.

**Cause:** In a column of varied counts, most small ones are the start of a few others.

**Fix:** A count seems cut only if it is the start of half of those above it.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`.

**What is left:** Port 80 among 8080s is still left for a later run.
