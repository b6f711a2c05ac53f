# quiet_new_log_swallows_equal_flow

**Found by:** a model testing the clients and connectors.

**How it showed:** A rotation fell between two equal flows of one second. A follower called the old log's "sent before", and never sent it.

**Cause:** The new log had only that flow so far, so the old one passed for a join that ends with all of it.

**Fix:** A rotated file is told the name of its live log. Under 8 entries of one second are not taken for that log.

**Test:** `test_a_rotated_log_ends_with_all_that_the_live_one_has`, and as its control `test_a_short_live_log_is_still_found_in_a_join`, in `tests/ingest/test_ingest_chance.py`.

**Cost:** The start of a live log is read once more in each pass that has a file rotated from it. A log that is rotated again with no more than those flows is still the same bytes as a part of a join.
