# dropping_relay_loses_large_backlog

**Found by:** a model testing restores

**Showed:** A syslog relay with no server read and dropped everything, and closed after 10 s. Of a backlog of 40 MB from a mock feed, events 1 to 2426 of 4000 never arrived.

**Cause:** Since [the fix for servers that confirm nothing](syslog_server_that_resets_gets_one_alert.md), a line counts as delivered once 16 MiB have followed it on a connection of over 6.5 s. Before, this relay lost nothing.

**Open.** No fix has been written yet. Dropping lines only on a held connection would just put the loss off to the third. Left to try: move the bookmark only after a whole hold, and read the events again if the peer closes while lines are coming.

**Not undone,** since the old bug stopped every later alert for good, at a working server and with no fault.

**Test:** `tests/known_issues/test_dropping_relay.py`, which is expected to fail
