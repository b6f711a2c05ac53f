# refused_batch_passes_memory_limit

**Found by:** a model trying to break the fixes to memory

**How it showed:** A batch of a million rows got 413 from an empty node of 64 or 100 MB, which peaked at 126 MB for CSV and 116 MB for the binary form.

**Cause:** A batch was read and decoded whole before it was priced, at about 100 bytes a row. The clients' budget lets one request in whatever its size.

**Fix:** A batch that overdraws that budget is weighed against the node's free memory, as its body grows and again before its rows are decoded (`intake/reading.h`).
It gets 413 if an empty node could not read it, and otherwise the 429 that asks for smaller batches. The rest of its body is read and dropped.

An id that is already admitted gets 503 instead, since its sender would split it and the rows would count twice.

**Test:** `tests/ingest/test_unread_batches.py`.

**Cost:** A pass over a large CSV body to count its lines. A body counts twice, since it is copied as it grows, so a node of 100 MB takes none over 30 MB.
Only the memory of the moment is weighed: a refresh that starts during the decoding is not foreseen.
