# cancelled_value_gives_false_fit

**Found by:** a model testing the stored cells.

**How it showed:** After 1e12 was sent and taken back, versions reported an exact fit of 1, and `verify` agreed.

**Cause:** The two changes lay in two runs. Everything else was lost in rounding beside them, both in the sum of squares
and in the kernels' floats.

**Fix:** A slab whose runs take back 16 times what is left is due for compaction. Until then `CellStore::cells()` gives
it merged, so refreshes and `verify` never see the pair.

**Test:** `src/cp/exactness_test.cc`, `AfterAHugeValueIsTakenBack`.

**Cost:** One merge of that slab.
