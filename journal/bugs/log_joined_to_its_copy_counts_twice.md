# log_joined_to_its_copy_counts_twice

**Found by:** a model testing the clients and connectors.

**How it shows:** `zcat -f a.json a.json.gz | tidecp ingest` sends a log that was sent once more, with exit 0.

**Still open. A fix was tried and undone.** It matched a log against its own chain where its first entry came up again after
more than 16 rows. A log of 600,000 rows that repeat every 12,000 then lost 588,000 of them at its first send, with exit 0.
With no header between the copies the two inputs are the same bytes, and one must count once and the other not. Equal rows in
one log are flows.

**Test:** `tests/test_ingest_matching.py`, `test_a_log_that_is_joined_to_its_own_copy`, which is expected to fail, and
`test_a_log_that_repeats_its_flows_counts_them_all`.
