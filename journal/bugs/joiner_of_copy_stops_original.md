# joiner_of_copy_stops_original

**Found by:** a model testing the operator's tools

**How it showed:** A node that had joined a copy was elected by the original's nodes, which then stopped.

**Cause:** A copy kept the original's id, and `--moved` changed addresses only inside each founder's process. The joiner
read the original's addresses from the log.

**Fix:** A resume commits the new addresses and a new id, and a joiner uses no address from before that. See [A copy is
another cluster](../copies.md).

**Test:** `tests/backup/test_copies.py`, `test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired`.
