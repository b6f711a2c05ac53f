# final_413_for_batch_that_fits

**Found by:** a model testing the fixes to the clients

**Open.** In about half of the runs a batch got 413, and then 200. `never_fits` goes by the room of the moment. It came
with the fix of [large_batch_starves_all_senders](large_batch_starves_all_senders.md), whose test sends a first batch
that may mask it. No fix was tried.

**Test:** Its script in `tests/known_issues/`.
