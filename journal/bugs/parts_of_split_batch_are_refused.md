# parts_of_split_batch_are_refused

**Found by:** a run of the whole test suite

**How it showed:** A node of 300 MB with retention refused a batch for its size. It then refused all batches as near its memory limit, and
`ingest` gave up after 60 s. The test failed in some runs and passed in others.

**Cause:** With retention, a large batch that does not fit makes the cluster count as full for 3 s, so that its window moves. Each resend renewed
that, and was answered with the cluster's cause instead of the advice to split. So a sender that first came in those 3 s never learnt to split, and
kept the cluster full by itself.

**Fix:** A node that counts as full because of such a batch goes on giving the advice. The parts wait until the 3 s are over.

**Test:** `test_a_new_bin_that_would_fit_an_empty_node_must_wait_on_a_fuller_one` in `tests/model/test_publishing.py` forces the order.
`test_ingest_splits_a_batch_that_a_partly_full_node_has_no_room_for` meets it by chance.

**Wrong guesses:** That the parts were refused: the batch was never split. That it was a regression: the race is between the first rows of the log and
the leader's record of the refusal, and 18 runs in a row passed without the fix.
