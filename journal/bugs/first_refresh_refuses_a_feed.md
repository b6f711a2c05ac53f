# A new cluster refused a feed during its first refresh

**Found** in [the rehearsal on 1,000 nodes](../knowing-a-load.md#the-first-version).

**How it showed.** Until the first version, all but a thousand entries got 429. On nodes with one thread that could last a minute.

**Cause.** Anything more voids that refresh, and a load cannot put it off, since it has no version to save its cells ahead of.

**Fix.** A feed is admitted as beside any other refresh. If so much waits that it would be a backlog, the leader admits none of it. So a load is still refused meanwhile, as it is beside each of its refreshes. Putting off the first version with no saves was rejected on paper: half a minute of log would pass the disk's plan, and a shorter spell spares no refresh.

**Tests.** `Stalls.ALargeBatchIsTakenBesideANewClustersFirstRefresh`, and `Stalls.ALoadLeavesANewClustersFirstVersionToOneRefresh`.
