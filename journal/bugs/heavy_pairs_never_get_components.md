# heavy_pairs_never_get_components

**Open.** Found by a model testing the fixes to the fit. 0.4.0 has it too.

**How it shows:** 2.5 million cells get a batch of 192 flows: 8 pairs of hosts, with a count of a million in each hour. The pairs get no component, and versions have 0.952 of a refit's fit, also when idle.

**Cause:** A miniature judges which labels are heavy from a glimpse of the cells, which misses a label with few, large ones. Looks and full refreshes scout only there.

**Test:** `tests/known_issues/model/heavy_pairs_never_get_components.py`.
