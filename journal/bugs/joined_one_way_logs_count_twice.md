# joined_one_way_logs_count_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A join of two one-way logs that were sent was sent in part again.

**Cause:** The second log's first row was dropped as a reply to the first log.

**Fix:** Pairing starts over where a known log [is shown to begin](one_way_parts_are_refused_as_they_grow.md), as it does at a header.

**Test:** `tests/ingest/test_ingest_matching.py`, `test_joined_one_way_logs_of_which_one_answers_the_other`.

**Cost:** One more look-up for each row.
