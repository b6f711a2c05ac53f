# follower_refuses_end_of_rotated_log

**Found by:** a model testing the clients and connectors, with random histories and logrotate.

**How it showed:** The new log's first two flows were also near the end of the rotated one. A follower refused the rest of the rotated log. A plain run sent it.

**Cause:** A follower judges the end of a file when it is a minute quiet, or at the stop. How other files begin was known only in the pass that began them.

**Fix:** Each pass that has a rotated file to send tells the matcher how the last file of that log begins, and the next one if rows are held.

**Test:** `test_a_follower_sends_the_end_of_a_log_that_has_the_next_ones_first_flows` in `tests/ingest/test_ingest_rotation.py`.
