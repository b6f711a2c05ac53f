# one_way_parts_are_refused_as_they_grow

**Found by:** a model testing the clients and connectors.

**How it shows:** A one-way log with repeated headers and duplicate lines is refused for good at a rerun, with exit 1.

**Cause:** The pairing of replies starts over at the first entry of a known log, so that a join with no headers gives the entries of its parts. A part's name is known only once it has been sent.
So a flow that equals a part's first starts the pairing over at the rerun and not at the first run, and the two read other entries.

**Fix, in part:** Below a repeated header, only headers start the pairing over. To exempt just the current part's first flow was tried before, and left 27 of 33 failures.

**Cost:** In a one-way join with some of its headers taken out, a pair may be made across a join that has none.

**Still open:** such a flow above the second header, where it may as well begin a joined log. Of 30 random logs with a header every 20 rows and 30% of their flows written twice, each sent in ten runs,
16 went wrong before and 9 do now, against 7 with 0.4.0. Seven of the nine are refused, and two have one or two entries more or less than a single run gives. Their causes were not traced, for lack of time.

**Test:** `test_a_one_way_flow_equals_the_first_of_a_part` in `tests/test_ingest_chance.py`. Its last case is expected to fail.
