# filtered_finding_never_ends

**Found by:** a model testing the connectors

**Showed:** With `--host`, a webhook heard that a finding opened, and never that it ended.

**Cause:** The end was matched against what was left of the finding, after its hours in the watched network had expired.

**Fix:** An end passes if any event since the opening did. Where those are forgotten, the node lists the end under `other_ends`. The forwarder's bookmark has the findings that its receiver knows as open, and it sends the ends of those.

**Cost:** That of [the opening](filter_misses_finding_that_grows_into_it.md). A bookmark grows by an id for each open finding, and a long one is written less often than once an event.

**Test:** `test_a_finding_that_passes_through_a_filter_opens_and_ends` and `test_an_end_is_delivered_although_the_opening_that_passed_is_forgotten` in `tests/alerts/test_delivery.py`
