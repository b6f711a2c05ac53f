# call_from_reserved_port_is_lost_between_runs

**Found by:** a model testing the clients. No release had it.

**How it showed:** A call from port 800 was never stored if a run ended between it and its reply. Both runs exited with 0.

**Cause:** Alone it passed for a reply, and the cursor went by. The next run counted it at that row, which it took for sent.

**Fix:** Such a call counts at its reply's row, which is the one that would count alone.

**Test:** `ARunMayEndBetweenACallFromAReservedPortAndItsReply` in `src/tools/ingest/series_test.cc`.
