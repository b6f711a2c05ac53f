# equal_flows_at_rotation_lose_rows

**Found by:** a model testing the clients and connectors.

**How it showed:** A log lost the two flows that the next log begins with.

**Cause:** Two equal entries were taken for proof of a join.

**Fix:** Equal entries of one second are no proof if the log then ends, or is seen to part from the other. That can be seen
only if the other is in the run; without it, rows after the pair still stop the log with exit 1.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_a_log_has_the_flows_that_the_next_begins_with`.

**Cost:** A join that ends with up to 8 rows of one second from the start of a longer log counts those twice.
