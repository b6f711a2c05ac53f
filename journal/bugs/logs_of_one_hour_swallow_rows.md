# logs_of_one_hour_swallow_rows

**Found by:** a model testing the clients and connectors.

**How it showed:** One run over three logs with times cut to the hour called two rows "sent before", with exit 0.

**Cause:** Log B waited for C after its first two flows. Log A had those two in its middle, matched all of B's receipts so far, and passed for a join.

**Fix:** Under 8 entries of one second that use up a log's receipts are chance, if that log's file is at hand and goes on with other flows.

Random folders showed a second way. Of two files that began alike, one had the other's lone second flow further down, and so was not taken for its rival. It was refused, or lost its first row.
Between such files, if all times are whole minutes, a batch of under 8 entries is now no evidence.
Of 90 folders of ten such logs with Zipf flows, 8 lost rows in silence and 33 had a log refused. Now none loses a row, and 4 have a log refused, for differing in the middle of a batch.

**Test:** `test_a_log_has_the_first_flows_of_one_that_waits_for_a_third` and `test_logs_that_begin_alike_wait_for_others_at_their_second_flow` in `tests/ingest/test_ingest_chance.py`.

**Cost:** A part of under 8 rows of one second counts twice if it begins one join without headers, is inside another in the same run, and its own file is not given. Those are the same bytes.
