# many_tags_stall_other_sites

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** One query with 500,000 tags held up other customers' batches and reads for 142 s.

**Cause:** Each row's tags were compared with every wanted one, under the one lock of all sets of hosts.

**Fix:** Binary search, a lock for each set, and a quarter of each kind's threads for each customer.

**Test:** `test_a_query_with_many_tags_holds_up_nobody` and `test_one_customer_cannot_take_all_threads_of_a_kind` in `tests/access/test_neighbours.py`.
