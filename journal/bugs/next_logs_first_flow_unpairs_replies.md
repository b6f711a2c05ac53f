# next_logs_first_flow_unpairs_replies

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** A one-way log had the line that a later log begins with, between a request and its reply on like ports. Once that log was known, a rerun stored the reply as a request, or refused the unchanged log.

**Cause, fix and cost:** As in [one_way_parts_are_refused_as_they_grow](one_way_parts_are_refused_as_they_grow.md). The pairing started over at a known log's first entry, before the matcher had shown that a join is there.

**Tests:** `test_a_one_way_flow_equals_the_first_of_a_later_log` in `tests/ingest/test_ingest_chance.py`, and `ALaterLogBeginsWithOneOfItsLines` in `src/tools/ingest/pairing_test.cc`.
