# growing_huge_count_retires_patterns

**Found by:** a model testing the fixes to the fit. 0.4.0 has it too.

**How it showed:** With raw counts at rank 8, 30 counts of 2^32 - 1 in one cell retired five services that the cell does not touch.

**Cause:** A scout found what rounding had left of the huge cell, and a sweep made it a twin of that cell's component. Merging
such twins costs their rounding, which is more than a service holds. So pruning dropped the service, and stopped there.

**Fix:** Pruning first drops the components that are useless beside those that they overlap.

The same count also retired every pattern of a tensor of 2 million cells, since all other rows were then faint. A row that holds
a whole cell is now never faint.

**Test:** `src/cp/rows_and_ids_test.cc`, `AHugeCountThatKeepsGrowingRetiresNoPatternThatItDoesNotTouch` and
`AHugeCountRetiresNoPatternOfALargeTensor`.

**Cost:** A larger core where raw counts are large. It was not timed.

**Wrong guesses:** That an escape from nothing won by rounding. An escape must win by far more.
