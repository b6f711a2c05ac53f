# split_batches_add_up_to_full

**Found by:** a model testing the core under faults

**How it showed:** A node with retention that needed 60 of its 140 MB dropped 120,000 of 120,030 acknowledged cells. The other 30
were strays in a much later bin. Four or five large batches had each got one 429, and their sender had sent a smaller one a second later.

**Cause:** A hole in the fix of [one_refused_batch_expires_history](one_refused_batch_expires_history.md). The refusal stands for 3 s
after such a 429. A batch that got in during those was noticed and forgotten, so the refusals added up to the 10 s of a full cluster.

**Fix:** `WindowSchedule::watch_room` looks for new batches only while nothing is refused, so it sees those too when the refusal ends.
A refusal that lasts 10 s without a break still counts, whatever gets in, since a large batch must not wait for ever behind small ones.

**Cost:** A large batch that is tried only every few seconds, with small ones getting in between, no longer moves the window. It must be split, as its 429 says.

**Test:** `StrayBin.ExpiresNothingIfSmallerBatchesGetInDuringBriefRefusals` in `src/testing/simulation/retention_test.cc`.
Without the fix it loses the cells at the fourth refusal.
