# rerun_with_time_zone_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A rerun with `--time-zone` sent any log again.

**Cause:** A log's name depends on the time as it was read.

**Fix:** A new log's first line is also named in every zone, by its other time columns, with day and month swapped, and with
its hosts swapped. That is not done where the time is the last field: the name leaves that out, so an hourly caller would
make each hour's log pass for the last.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_a_rerun_that_reads_the_rows_in_another_way`.

**Cost:** About 220 hashes for each new log.
