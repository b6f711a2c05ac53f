# campaign_joins_scans_with_minority_overlap

Found by a model testing the fixes to findings. Two scans with 42% of their targets in common were one campaign.

- **Cause.** The bar was a cosine of 0.3, where the manual says most targets.
- **Fix.** It is 0.5.
- **Cost.** Scanners that each take a random half of a network lie at the bar, and are parted by chance.
- **Test.** `test_a_campaign_has_most_targets_in_common` in `tests/queries/test_campaigns.py`.
