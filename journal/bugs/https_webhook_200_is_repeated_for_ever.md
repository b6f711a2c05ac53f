# https_webhook_200_is_repeated_for_ever

**Found by:** a model testing the connectors

**Showed:** A webhook that answered 200 and closed TLS with no `close_notify` got the first event for ever.

**Cause:** The truncated body failed the request, although nobody reads it.

**Fix:** Receivers are called with `Connection::notify`, whose outcome is the status. Requests to nodes still fail on a truncated body.

**Cost:** None.

**Test:** `test_a_200_counts_although_tls_then_breaks_off` in `tests/alerts/test_delivery.py`
