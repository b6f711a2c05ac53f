# changes_since_later_version_says_nothing_changed

**Found by:** a model testing restores

**How it showed:** `changes?since=V` said that nothing had changed for any V later than the version asked: for a pinned
version, and for `latest` with `allow_stale` between a restore and its resume. Release 0.4.0 has it too.

**Cause:** The route never compared the two numbers.

**Fix:** Such a V gets 400. For `latest` with `allow_stale` it gets 503, since that node may only be behind.

**Test:** The table of statuses in `serve/server_test.cc`.

**Cost:** A client that sent such a V now gets an error.
