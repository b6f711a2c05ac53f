# slow_listing_loses_all_alerts

**Found by:** a model testing the connectors

**Showed:** With 4,000 findings, a live feed and a slow link, a restarted forwarder never renewed an alert.

**Cause:** It paged through one version's list, which expired after ten seconds, and began again at each 410. The pause after a long listing could also outlast the alerts.

**Fix:** It pages through `/v1/findings?after=`, whose order needs no version. A finding that grows meanwhile may be missed there, so the events of that time are delivered before the listing resolves anything. The pause is at most a quarter of an alert's life.

**Cost:** A listing also carries the ended findings that the cluster remembers.

**Test:** `test_alerts_are_renewed_although_no_version_outlasts_a_page` in `tests/alerts/test_delivery.py`
