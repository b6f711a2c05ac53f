# component_filter_misses_events

**Found by:** a model testing the findings

**Showed:** A scan was listed with a component, and none of its events passed `component=` with that id or `any`.

**Cause:** Only a full survey names components, to gain one makes no event, and events were filtered by the finding as it was.

**Fix:** An event also passes by the components that its finding has at the request.

**Cost:** A poller that has gone past the event by then does not get it again. It gets the next growth or the end.

**Test:** `test_events_pass_by_a_component_that_their_finding_gained_later` in `tests/alerts/test_delivery.py`
