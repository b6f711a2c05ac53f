# alert_starts_an_hour_ahead

**Found by:** a model testing the connectors

**Showed:** Each alert started an hour from now, and that time moved on every ten seconds.

**Cause:** Alertmanager takes `endsAt` for a missing `startsAt`.

**Fix:** An alert carries the time at which the forwarder first saw it, and never one after its end.

**Cost:** None.

**Test:** `test_an_alert_starts_in_the_past_and_keeps_its_start` in `tests/alerts/test_delivery.py`
