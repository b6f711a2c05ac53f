# empty_batches_wait_for_a_round

**Found by:** timing small router logs that were piped one after the other into one node. Each took 1 to 5 s, which had been put down to [the turns of separate runs](copies_in_separate_runs_count_twice.md#runs-at-the-same-time).

**How it showed:** a proxy that timed each request had batches with no rows wait just 1.5 s, whenever one came right after another. 0.8.0 has that too, and `ingest` only sends two more of them now.

**Cause:** the root puts off a version that adds no batch, for up to 1.5 s, if it expects a round soon. It asked whether any *entries* were pending. So it also put off a version whose batches had only moved cursors. The leader admits nothing until that version is out, so the round never came.

**Fix:** it asks whether any stripe is unpublished.

Ten logs of 600 rows, one node and `ingest` on four busy cores, once each:

| The node | 0.8.0's `ingest` | With turns |
|---|---|---|
| Before | 12.8 s | 33.4 s |
| After | 2.0 s | 2.3 s |

**A wrong guess:** that `ingest` had to send fewer batches in a row, by ending its turn with the roster's head and sending that beside its pages. That would now save some 40 ms a log, and was not built.

**Test:** `Cursors.BatchesWithNoRowsWaitForNoRound`, in the simulation.
