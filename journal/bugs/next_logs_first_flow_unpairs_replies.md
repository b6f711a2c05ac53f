# next_logs_first_flow_unpairs_replies

**Found by:** a model testing `ingest` after a pass of fixes.

**How it shows:** A one-way log has the line that a later log begins with, between a request and its reply on like ports. Once that log is known, a rerun stores the reply as a request, or refuses the unchanged log.

**Cause:** As in [one_way_parts_are_refused_as_they_grow](one_way_parts_are_refused_as_they_grow.md): the pairing starts over at a known log's first entry, before the matcher has shown that a join is there.

**Still open:** Nothing was tried. Never to start over would give the parts of a join other entries than they gave alone. The pairing should start over only where a trial is accepted, which needs the log to be read again after a trial that fails.

**Test:** `test_a_one_way_flow_equals_the_first_of_a_later_log` in `tests/test_ingest_chance.py`. It is expected to fail.
