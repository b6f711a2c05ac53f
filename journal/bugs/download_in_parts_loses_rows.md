# download_in_parts_loses_rows

**Found by:** a model testing the clients and connectors

**How it showed:** A log was downloaded in parallel ranges into a followed folder. The range that came last was never sent, 10,016 of 30,000 rows, and the follower exited with 0. A rerun refused the file. 0.4.0 has it.

**Cause:** The hole was read as one broken line, and the rows behind it were sent.

**Fix:** A file that has a hole and a writer stays as it was at the last look. The kernel's map of the file shows the hole, so nothing is read for it.

**Open in 0.5.0:** A follower does not send a first part that comes over 10 s after the file was made, although a plain rerun does (`test_a_download_waits_long_for_its_first_part`, expected to fail).
A power loss leaves holes too, which a writer never fills, and to wait for those would block a live log. So only a file in its first hour waits. Copy and truncate leaves a hole at the very start, so that one counts only in the first 10 s, and if the log has no other file. At first it counted for the hour, and a model that tested the fix had a truncated log wait that long, in silence. A file system that keeps no holes or no time of creation shows nothing.

**How it ended.** Right. A file whose first zeros have been filled is read again. The rows behind them are then a known log inside it ([the cursor](../cursor.md)).

**Tests:** `test_a_download_in_parts_waits_for_its_last` and `test_a_follower_sends_the_first_part_of_a_download_however_late_it_comes` in `tests/ingest/test_ingest_watching.py`.
