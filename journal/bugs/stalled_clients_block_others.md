# stalled_clients_block_others

**Found by:** a model testing bad input and the guards

**How it showed:** Behind 300 stalled uploads a batch of one row waited 19 s, and so did an export behind 200 stalled
downloads.

**Cause:** Room was granted in order of arrival, and each stalled client held its room for a second before that showed.

**Fix:** While clients are losing their room for stalling, the one that was last known to run goes first: the newest
request, or a download that has just taken a piece. The line for threads follows that for memory, since exports wait
there. At other times the order of arrival stays, which is better for the slowest reply.

**Test:** `Http.ANewcomerNeedNotWaitForAWholeLineOfStalledClients` in `src/serve/connection_test.cc`.
