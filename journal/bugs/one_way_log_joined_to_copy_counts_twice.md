# one_way_log_joined_to_copy_counts_twice

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A short one-way log whose replies came before their requests counted twice when it was joined to its copy, with exit 0.

**Cause:** The copy's flows were paired with the original's, so it gave other entries and was not known as a copy.

**Fix:** Pairing starts over where the log's first entry comes again after rows of another second.

**Test:** `test_a_one_way_log_that_is_joined_to_its_copy` in `tests/test_ingest_readings.py`.

**Still open**, in a case of that test which is expected to fail: such a log whose rows all have one time counts twice, also if it was sent before.
No fix was built. Starting over at every return of the first line would change how ordinary logs are read, which repeat lines within a second.
