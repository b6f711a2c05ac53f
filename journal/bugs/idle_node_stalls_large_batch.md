# idle_node_stalls_large_batch

**Found by:** a model testing storage

**How it showed:** An idle node of 256 MB let a 4 MB batch wait for 20 s, and then gave 503.

**Cause:** Its first request for room was larger than the whole share, and only a lease that held something could
overdraw.

**Fix:** The first waiter of an empty share may overdraw it.

**Test:** `Http.LargeBodiesFollowEachOtherOnOneConnection` in `src/serve/connection_test.cc`.
