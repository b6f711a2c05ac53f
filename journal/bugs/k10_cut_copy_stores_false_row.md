# k10_cut_copy_stores_false_row

**Found by:** a model testing the clients and connectors.

**How it showed:** A copy that ended inside a line left port 44 for 443.

**Cause:** A last line was sent unless its file was open for writing.

**Fix:** The lines above it are the evidence. See [Unfinished lines](../unfinished-lines.md), also for what stays
undecidable.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_the_last_line_of_a_cut_copy_is_left`.

**Cost:** Some finished files have their last row left until a line end is added.
