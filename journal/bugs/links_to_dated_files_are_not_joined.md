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

**Open in 0.5.0.** Give the folder of dated files instead of links to them.

**How it ended.** Right. Links to several files of one log that have calendar dates are joined, as those files are when their folder is given. Names such as `fw-192.168.1.1` have none.

**Tests:** `test_links_to_dated_files_are_joined` in `tests/ingest/test_ingest_watching.py`.
