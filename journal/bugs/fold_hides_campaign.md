# fold_hides_campaign

**Found by:** a model testing the fix of crossing scans

**How it showed:** Among 32 services on port 443, the clients of one reached the servers of another on port 445. That campaign had 13 times the weakest component's energy, but got no component. Both services lost their ids and became two `cancelled` components. With retention, they stayed so 16 hours after the campaign had expired.

**Cause, from the code:** A regression of [folds](crossing_scans_stop_at_a_saddle.md). A fold need only gain 0.3 of the allowance, any two services with one port and like hours count as a pair, and nothing unfolds one. Before, the campaign had a component, at 0.991 of the best refit.

**Fix:** Nonnegative models never fold. A signed one has three changes, in `src/cp/search/fold.cc`:

- A find that outweighs the weakest component is folded only if that leads a component of its own by the whole allowance, which is 1.4% of the fit. Here the lead is about 0.6 of it. Weaker finds, and crowded models, keep the old 0.3.
- The lead that is so forgone leaves less room at the gate. Otherwise 1.4% forgone and 1.4% booked could add up to more than 2%. It is read from the Gram matrices (three components that cross), so it needs no stored field.
- A pair that cancels, but is a matrix and holds no third pattern, is *spent*. A full refresh grows it anew by contests, and keeps the result unless it loses a tenth of the allowance.

| The script, signed | 0.5.0 | Now |
|---|---|---|
| The campaign has a component | No | Yes, at 0.9913 of the best refit |
| Cancelled, 16 hours after it expired | Both services | None |

**Not done:** Never folding such a find. With no weak service, a signed refit that folds would lead by more than 2%, so the promise comes first there, and the campaign still hides in a signed model until it expires.
Unfolding from the Gram matrices alone was ruled out on paper: for two equal services they cannot tell the split that keeps them apart from their sum and difference.

**Tests:** `ACampaignThatCrossesTwoServicesGetsItsOwnComponent` and `NoComponentsCancelOnceSuchACampaignHasExpired` in `src/cp/search/search_test.cc`, for both kinds. Both fail without the fix.
