# repeated_first_flow_turns_replies_into_requests

**Found by:** a model testing the fixes to `ingest`.

**How it showed:** A second record of a one-way log's first flow made 40 replies count as requests, with exit 0. Such a log that 0.4.0 had sent was refused.

**Cause:** [A fix for copies](one_way_log_joined_to_copy_counts_twice.md) took one equal entry for the start of a copy, and forgot every request.

**Fix:** That rule is gone.

**Test:** `test_replies_are_known_below_a_second_record_of_the_first_flow` in `tests/ingest/test_ingest_readings.py`.
