# fold_hides_campaign

**Found by:** a model testing the fix of crossing scans

**How it showed:** Among 32 services on port 443, the clients of one reached the servers of another on port 445. That campaign had 13 times the weakest component's energy, but got no component. Both services lost their ids and became two `cancelled` components. With retention, they stayed so 16 hours after the campaign had expired.

**Cause, from the code:** A regression of [folds](crossing_scans_stop_at_a_saddle.md). A fold need only gain 0.3 of the allowance, any two services with one port and like hours count as a pair, and nothing unfolds one. Before, the campaign had a component, at 0.991 of the best refit.

**Still open.** No fix was tried. A higher `kLeastLead` and a step that unfolds are the likely ones. Folds stay, since without them crossing scans leave the fit at 0.52 to 0.85 of a refit. What a finding gives as its `component` after a fold was not checked.

**Test:** `tests/known_issues/model/fold_hides_campaign.py` is expected to fail.
