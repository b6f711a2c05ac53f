# cut_gzip_stores_false_row

**Found by:** a model testing the clients and connectors.

**How it showed:** A gzip file that ended early left port 44 for 443.

**Cause:** The last line was handed out although the gzip data had not ended.

**Fix:** Such a line is never a row. See [Unfinished lines](../unfinished-lines.md).

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_cut_gzip_gives_only_its_whole_lines`.

**Cost:** None.
