# one_way_log_joined_to_copy_counts_twice

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A short one-way log whose replies came before their requests counted twice when it was joined to its copy, with exit 0.

**Cause:** A request that takes its reply's place also takes its name. In the copy the reply is known at once, so the request keeps its own, and the two differed.

**Fix:** A copy is compared by the requests' own names.

**A first fix was undone.** It started the pairing over at the log's first entry, and [turned replies into requests](repeated_first_flow_turns_replies_into_requests.md).

**The second left out a case**, which the first had handled: requests in another order than the replies above them. The copy's entries then have another order too.
So if a request of the log's opening took its reply's place, a copy is now a run of entries that has all of the opening in any order, and nothing but entries from there or the next 256.
The pairing is as it was.

**Test:** `test_a_one_way_log_that_is_joined_to_its_copy` in `tests/ingest/test_ingest_readings.py`, with 1, 2 and 20 calls at once, which has all the cases of its earlier forms.
`test_one_way_flows_that_come_again_in_another_order_all_count` is its control.
