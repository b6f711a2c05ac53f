# filter_misses_finding_that_grows_into_it

**Found by:** a model testing the connectors

**Showed:** With `--host NETWORK --type opened`, a scanner that was elsewhere first was never forwarded.

**Cause:** Each event was filtered by itself, so the finding began with `grew`.

**Fix:** `visit_matches` looks back over the finding's events, and marks the first that passes with `first_match`. The forwarder sends that as `opened`, unless `--type` leaves those out.

**Cost:** A filtered page with a growth or an end walks the kept events back to that finding's opening. It was not timed. If the opening is forgotten, the finding may open a second time.

**Test:** `test_a_finding_that_passes_through_a_filter_opens_and_ends` in `tests/alerts/test_delivery.py`

**What failed:** The node first changed the event's type itself. A test of 0.6.0 showed that programs rely on `grew` there, so only the forwarder changes it.
