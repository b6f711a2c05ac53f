# other_users_open_log_sends_cut_line

**Found by:** a model testing the clients and connectors.

**How it showed:** Another user's open log had its cut line sent after a quiet minute.

**Cause:** Linux tells only the owner of writers, and "cannot tell" counted as "closed".

**Fix:** For a day such a line must be shown to be whole. See [Unfinished lines](../unfinished-lines.md).

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_another_users_quiet_log_may_still_be_open`.

**Cost:** A whole last line with a new value and no line end can wait a day.
