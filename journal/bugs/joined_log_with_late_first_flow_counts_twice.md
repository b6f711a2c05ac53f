# joined_log_with_late_first_flow_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A log given with a join that holds it counted twice.

**Cause:** The look at a file's start ended after 128 KiB.

**Fix:** It goes on until the first entry.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_a_part_of_a_join_has_its_first_flow_late`.

**Cost:** A file with no flow is read twice.
