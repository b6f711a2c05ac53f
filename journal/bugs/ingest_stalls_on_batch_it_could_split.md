# ingest_stalls_on_batch_it_could_split

**Found by:** a model testing the fixes to the clients.

**How it showed:** On a partly full node with no retention, `ingest` resent one batch until its patience ended, although smaller ones fitted.

**Cause:** The node asks for smaller batches with a 429, and `ingest` split only at 413.

**Fix:** It splits at that 429 too. If an earlier attempt was admitted after all, the first part gets 409, and the receipts are read again.

**Test:** `SplitsABatchIfANodeHasMemoryOnlyForSmallerOnes` in `src/tools/ingest/destination_test.cc`. The case with a real node passed too, but takes 40 s.

**The Python client does not split.** Its caller chooses the ids, and one id has one content, which is stored whole or not at all. Parts would take
seqs that are the caller's. It retries for its `patience`, since room may come back, and then raises the node's cause. The manual says what to do then.
