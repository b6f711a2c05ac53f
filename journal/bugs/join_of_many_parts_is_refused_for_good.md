# join_of_many_parts_is_refused_for_good

**Found by:** a model trying to break the fixes to the clients, pins and removals

**How it showed:** Every run refused 1,140 rows as sent by an earlier release. Release 0.4.0 sends them.

**Cause:** `Log` kept the first lines of 32 parts, and then fell back on the top of the file, whose name is known. Likewise it had the line of the last entry only,
so a part that began with another's cell and a different count was refused after any reading ahead.

**Fix:** [An entry holds its lines](join_of_many_parts_counts_twice.md).

**Test:** `test_a_join_of_many_parts_of_which_some_begin_alike` in `tests/ingest/test_ingest_matching.py`.
