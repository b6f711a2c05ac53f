# site_filter_passes_others_events

**Found by:** a tester of 0.8.0's bound tokens and sign-in.

**How it showed:** `events?site=south` and `?tag=threat` listed scans that had no such host.

**Cause:** The filters matched the filled gaps of a summary.

**Fix:** As for [the missed events](bound_token_gets_no_event_of_a_scan.md).

**Test:** `test_events_pass_just_the_filters_that_their_findings_do` in `tests/access/test_neighbours.py`.
