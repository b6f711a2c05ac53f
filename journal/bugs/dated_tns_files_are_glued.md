# dated_tns_files_are_glued

**Found by:** a model testing the clients and connectors

**How it showed:** `day-20260101.tns` ended with `2 2 2 4` and no line end, and the next day's began with the header line `3`. The value 43 was stored. 0.4.0 passes.

**Cause:** Files with such names are joined, unless the later one begins as a log does, and a tensor's header was not known as such a start.

**Fix:** It is now: the number of modes, and then a line of sizes, which no row can be.

**Test:** `test_a_tensors_header_does_not_end_the_last_value_of_the_day_before` in `tests/ingest/test_ingest_watching.py`.
