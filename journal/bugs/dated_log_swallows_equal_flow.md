# dated_log_swallows_equal_flow

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** Logs were named by date. One ended with the only flow that the next had so far, and that flow counted once, with exit 0.

**Cause:** The older file passed for a join that ends with the newer. [The earlier fix](quiet_new_log_swallows_equal_flow.md) ruled that out only for a file with the log's plain name.

**Fix:** A few flows of one second are not taken for the next file of the same log, or for its last, in the order of their last writes.

**Cost:** A true join counts such a file twice if it is named as a rotation of the same log and was written before that file. The file must have under 8 flows, all of one second.

**Test:** `test_a_dated_log_ends_with_all_that_the_next_has` in `tests/ingest/test_ingest_chance.py`.
