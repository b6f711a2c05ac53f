# campaign_forgets_victims_in_history

Found by a model testing the core. A decomposition over the history gave 200 of an expired port scan's 600 cells, and one of its three victims, with no warning.

- **Cause.** That of [the lost triage](nightly_scan_returns_without_its_triage.md): the finding had forgotten them.
- **Fix.** The finding's expired hosts and ports join its box.
- **What remains.** A set too scattered to be kept exactly is left out, since its gaps hold strangers. An expired victim's heavy fibres count too.
- **Test.** `test_a_scans_campaign_has_the_targets_of_its_expired_bins` in `tests/queries/test_campaigns.py`.
