# join_to_copy_harms_original

**Found by:** a model testing the operator's tools

**How it showed:** A node that had joined a copy called the original when it restarted, and deposed its leader.

**Cause:** As in [joiner_of_copy_stops_original](joiner_of_copy_stops_original.md).

**Fix:** The same.

**Test:** `tests/backup/test_copies.py`, `test_a_copy_never_calls_the_original_as_it_resumes_grows_and_is_repaired`.
