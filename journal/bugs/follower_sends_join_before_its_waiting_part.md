# follower_sends_join_before_its_waiting_part

**Found by:** a model testing `ingest`. The case was rebuilt from its name.

**How it showed:** A folder had a live log whose rows all waited, as one-way flows for their opposites or as bare rows of Zeek's, and a join with no
headers that held the same rows. They counted twice, with exit 0, or the live log was refused later. A run that does not follow did the same.

**Cause:** A join waits for its parts within a pass, and then finds them by their receipts. A part that had sent nothing had none, so its rows passed for new.

**Fix:** The join is compared with the rows that wait. If 8 agree, or some that span two seconds, it stops there until the part is sent.

Of 300 random folders with a join and a waiting log, 120 had a row stored twice before, and 75 after. In 300 with no join, no verdict changed.

**Cost:** The rest of the join waits for as long as its part does. A run that does not follow exits with 1, and so does a follower that is stopped meanwhile.

**Still open:** Fewer flows of one second may be chance, and [are sent again](join_that_ends_with_short_live_log_counts_twice.md).

**Test:** `test_a_follower_sends_a_waiting_part_before_its_join` and its neighbours in `tests/ingest/test_ingest_joins.py`.
