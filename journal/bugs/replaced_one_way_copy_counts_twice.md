# replaced_one_way_copy_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A follower sent the waiting flows of a copy that rsync had replaced.

**Cause:** The old copy ended before a request, and the matcher took its reply for the place where two logs part.

**Fix:** A replaced copy whose text the live log holds is read no further. Logs never part at a flow that was still waiting
for its opposite.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_an_older_copy_that_ends_before_a_request_adds_nothing`.

**Cost:** None.
