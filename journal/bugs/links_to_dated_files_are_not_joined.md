# links_to_dated_files_are_not_joined

**Found by:** a model testing the clients

**How it showed:** `yesterday.csv` and `today.csv` were links to two dated files in another folder. The second half of a line that was split between them was stored as a flow, with exit 0.

**Cause:** A link belonged to its target's log only if that log had an undated live file, or lay in the link's folder.

**Tried, and undone (262c29c):** A link was joined to the dated files beside its target whose names agreed up to the date. That mended the finder's scene.
A model testing the fix found what it broke:

- A follower that started while gzip packed yesterday's file stopped sending, or lost its first row.
- Another sensor's half line took a link's first row, where names such as `fw-1001-DATE.csv` passed for one log.
- A run of one link unpacked the whole archive beside it: 10 s instead of 0.1 s.

Before that, a follower that joined links as a plain run does no longer took the logs behind them for live, and lost a row at a truncation.

**Still open.** Give the folder of dated files instead of links to them.

**Test:** `test_links_to_dated_files_are_joined` in `tests/test_ingest_watching.py` is expected to fail. `test_a_link_is_not_joined_to_another_sensors_half_line`
and `test_followed_links_to_two_sensors_logs_are_both_live` guard against the failed fixes.
