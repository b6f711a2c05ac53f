# latest_after_resume_that_cannot_publish

**Found by:** a model reading the fix for restores. It was a lead, and is no bug.

After a resume, `latest` gets 503 until the first version after the jump. If too many folders are lost, that version never comes, and the 503 stays.
The only other answer is the restored version, which is older than what clients have read. With more than a minority lost the cluster may stop, and batches are refused too.

A cluster that never had a batch has no such version either, and is not held up: `test_a_cluster_with_no_batch_takes_one_after_a_resume` in `tests/failures/test_second_history.py`.
