# A job's patch overtook the rows that it built on

**Found** by `Links.SlightLossEverywhereBlamesNobody`, once other changes had shifted its timing.

**How it showed.** With 2% of all packets lost, a worker stopped with "sent a patch on rows that it never sent". That counts as damage, so the attempt ended and the worker rebuilt its share.

**Cause.** A flush or refresh codes its rows as a patch on the last ones that their owner staged. The owner has staged them once it has everybody else's fragments, while its own may still be on their way. The job's patch takes another connection, and could arrive first.

**Fix.** A holder that lacks the base of a job's patch waits for its own staging to end. The owner could have built on the version before, but would have had to keep those rows in memory.

**Test.** `CodedRows.AJobsPatchMayOvertakeTheRowsThatItBuildsOn`.
