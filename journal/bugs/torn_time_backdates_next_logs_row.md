# torn_time_backdates_next_logs_row

**Found by:** a model testing the clients and connectors.

**How it showed:** A log with no header ended in `176`, and the next log's first flow was stored 63 days early, with exit 0 under `--strict`.

**Cause:** The stump and the whole row were joined as the halves of a split line, and 13 digits pass for milliseconds.

**Fix:** They are not joined if the row begins with an epoch time as long as that of the row above, and the join would make it longer. The stump is reported as broken.

**Test:** `test_the_stump_of_a_time_is_not_joined_to_the_next_logs_first_row` in `tests/ingest/test_ingest_chance.py`.
