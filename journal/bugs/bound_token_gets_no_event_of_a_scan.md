# bound_token_gets_no_event_of_a_scan

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** A customer listed ten scans of its hosts, and had events of four.

**Cause:** An event of one source's scan kept only a summary, in whose filled gaps no host is sure.

**Fix:** Such events keep their whole finding, and after that go by its last revision ([bound-views.md](../bound-views.md)).

**Test:** `test_events_pass_just_the_filters_that_their_findings_do` in `tests/access/test_neighbours.py`.
