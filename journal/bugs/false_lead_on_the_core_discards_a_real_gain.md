# false_lead_on_the_core_discards_a_real_gain

**Found by:** a test of 0.8.0 on real clusters.

**How it showed:** Beside 150,000 fixed pairs of hosts, none of 31 bursts got a component, and the version had 0.965 of a NumPy refit's fit.

**Cause:** Random starts filled the core's model with recurring pairs. The lift is all or nothing, so the bursts were lost with those, and the refresh cleared the debt anyway.

**Fix:** Those pairs are left out of a core, and a lead that is not collected calls for scouts on all cells. Raking made false leads of another kind, and is mended too. The scene now has 1.000, with all 31 bursts. See [what a core may clear](../what-a-core-may-clear.md).

**Test:** `HoldNoPairOfLightHostsThatOutweighsTheGrain` and `ACommunityDoesNotMakeUpForLightPairsOnItsPort` in `src/cp/search/coarse_core_test.cc`.
