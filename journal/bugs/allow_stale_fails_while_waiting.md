# allow_stale_fails_while_waiting

**Found by:** a model testing an operator's procedures.

**How it showed:** After a power loss, restarted nodes refused `allow_stale` reads until there was a quorum.

**Cause:** They insisted on having caught up before they looked at the query.

**Fix:** They serve what they have applied, and read their model log back while they wait.

**Test:** `tests/api/test_versions.py`, `test_stale_reads_go_on_while_the_cluster_waits`.

**Cost:** None.
