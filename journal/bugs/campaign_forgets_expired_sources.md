# campaign_forgets_expired_sources

Found by a model testing the fixes. A distributed scan whose sources took turns lacked the earlier ones in a campaign over the history. Its return also got no triage (`distributed_scan_returns_without_triage`).

- **Cause.** [The fix](campaign_forgets_victims_in_history.md) kept a scan's expired hosts and ports, and overlooked its sources.
- **Fix.** It keeps all three.
- **Test.** `test_a_scans_campaign_has_the_targets_of_its_expired_bins` in `tests/queries/test_campaigns.py`.
