# ingest_stalls_on_batch_it_could_split

**Found by:** a model testing the fixes to the clients.

**How it showed:** On a partly full node with no retention, `ingest` resent one batch until its patience ended, although smaller ones fitted.

**Cause:** The node asks for smaller batches with a 429, and `ingest` split only at 413.

**Fix:** It splits at that 429 too. If an earlier attempt was admitted after all, the first part gets 409. The whole is then sent once more, since a pipe cannot be read again.

**Test:** `src/tools/ingest/destination_test.cc`, and `test_ingest_splits_a_batch_that_a_partly_full_node_has_no_room_for` in `tests/api/test_large_batches.py`.

**The Python client does not split.** Its caller chooses the ids, and one id has one content, which is stored whole or not at all. Parts would take
seqs that are the caller's. It retries for its `patience`, since room may come back, and then raises the node's cause. The manual says what to do then.
