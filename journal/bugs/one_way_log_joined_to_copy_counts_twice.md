# one_way_log_joined_to_copy_counts_twice

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A short one-way log whose replies came before their requests counted twice when it was joined to its copy, with exit 0.

**Cause:** A request that takes its reply's place also takes its name. In the copy the reply is known at once, so the request keeps its own, and the two differed.

**Fix:** A copy is compared by the requests' own names.

**A first fix was undone.** It started the pairing over at the log's first entry, and [turned replies into requests](repeated_first_flow_turns_replies_into_requests.md).

**Test:** `test_a_one_way_log_that_is_joined_to_its_copy` in `tests/test_ingest_readings.py`.

**Still open**, in a case of that test which is expected to fail: if the first requests come in another order than the replies above them, the copy's entries
have another order too, and it counts twice. Left to try: look for the copy among the rows, before they are paired, and hold them back while they match.
