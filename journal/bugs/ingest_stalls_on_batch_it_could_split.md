# ingest_stalls_on_batch_it_could_split

**Found by:** a model testing the fixes to the clients

**Open.** On a partly full node with no retention, a batch gets a 429 that asks for smaller ones. `ingest` splits only
at 413, so it resends until its patience ends. No fix was tried.

**Test:** Its script in `tests/known_issues/`.
