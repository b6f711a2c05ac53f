# a_crowded_model_loses_its_fit_between_refreshes

**Found by:** a drawn scene, `./dev bench drawn_fit results --cells 3000000 --versions 9 --seeds 3112`. It has shared services with holes, light patterns beside them, and a window that slides.

**How it showed:** one of nine versions in each run had 0.968 to 0.976 of the refit. A build from before [the work on large cores](../a-core-at-full-size.md) missed alike.

**Causes:**

1. One batch of 1.3% could cost the model an allowance of fit, and a refresh won all of that back by sharing the services in another way. No scout shows such a gain. The model owed at most an allowance for 2% of growth, and often half of that.
2. Once light patterns had taken a dozen components, the other twenty no longer made the model *crowded*: their mean squared cosine was 0.09, against a bar of 0.1. It then owed nothing, and calm refreshes tried no twins. Versions just after a refresh had 0.984.

**Fix:** a crowded model owes whatever fit it has lost since its last sweep. A model is also crowded if a quarter of its components overlap others at both ends. No component of the standard stream does, also with broad services. A lower bar for the mean was rejected, since there that stream has 0.024.

| Build | Worst version of each run |
|---|---|
| Before | 0.968, 0.968, 0.971, 0.976 |
| Lost fit is owed | 0.973, 0.979, 0.985 |
| And crowds beside other components | 0.989, 0.990, 0.991 |

Contests of 25 sweeps for finds of a third of the weakest component were tried too. Two replays had fits within the spread between seeds, which is 1%, so that was not kept.

**What remains:** that spread. A search of such a model may end 1% short, where the gate's margin allows 0.6%. The scene now has a refresh for most batches.

**Tests:** `CrowdedModel.OwesAnAllowanceForTwoPercentOfGrowth` and `Tangle.ComponentsThatShareServicesAreACrowdEvenBesideManyOthers`.
