# parts_of_split_batch_are_refused

**Found by:** a run of the whole test suite

**How it showed:** A node of 300 MB with retention refused a batch for its size. It then began to refuse all batches as
near its memory limit, and `ingest` gave up after 60 s. The test passed at 71a1114, and failed in both runs at 4c2439d, so a
fix between them may be the cause. Those to the memory account are the likeliest.

**Cause:** Not traced. With retention, `Intake::fits_in_memory` counts a node as full after a batch that did not fit, so
that its window moves. That may keep out the parts too.

**Open.** No fix was tried. It is the rest of [ingest_stalls_on_batch_it_could_split](ingest_stalls_on_batch_it_could_split.md).

**Test:** `test_ingest_splits_a_batch_that_a_partly_full_node_has_no_room_for`, unchanged but marked as expected to fail.
