# refused_batch_passes_memory_limit

**Found by:** a model trying to break the fixes to memory

**How it showed:** A batch of a million rows got 413 from an empty node of 64 or 100 MB, which peaked at 126 MB for CSV and 116 MB for the binary form.

**Cause:** A batch is read and decoded whole before it is priced, at about 100 bytes a row. The clients' budget lets one request in whatever its size.

**Open.** No fix was tried. A bound by the limit alone would save only nodes that are nearly empty. The body's size must be weighed against the room of the moment
before it is read, and its rows before they are decoded.

**Test:** `test_a_batch_that_is_refused_does_not_take_a_node_past_its_limit` in `tests/test_shared_room.py`, which is expected to fail.
