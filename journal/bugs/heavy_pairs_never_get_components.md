# heavy_pairs_never_get_components

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** 2.5 million cells got a batch of 192 flows: 8 pairs of hosts, with a count of a million in each hour. The pairs got no component, and versions had 0.952 of a refit's fit, also when idle.

**Cause:** A miniature judged which labels are heavy from an even sample of the cells, which misses a label with few, large ones. Looks and full refreshes scout only there.
Seeds come from an even sample too.

**Fix:** Both samples also draw large pieces by their size (`tensor::LargePieces`). For the miniature that is a piece with 4 times the mean energy, and for seeds 16 times.

**Test:** `src/cp/miniature_test.cc`, `PatternsOfFewLargeCellsGetComponents`.

**Cost:** Making a miniature reads every block's header, and the counts of each block that may hold a large piece.
