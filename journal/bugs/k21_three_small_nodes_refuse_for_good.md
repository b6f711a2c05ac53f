# k21_three_small_nodes_refuse_for_good

**Found by:** a model trying to break the fixes to memory

**How it showed:** Three nodes of 300 MB stopped at 450,000 cells, with peaks of 223, 68 and 67 MB.

**Cause:** The root [solved the whole tensor alone](first_batch_is_fitted_on_one_node_past_its_limit.md), and that rise was multiplied by the reserve for a failure.

**Partly fixed:** With the work spread, three runs stopped at 660,000 to 860,000 cells, with even peaks of 167 to 186 MB.

**Open:** The script asks for a peak of 80% of the limit, and a node of three plans for half as much again as its peak. That may be too careful: in one run, two
survivors took all the cells and began a verification with no new peak. We did not lower the reserve, since nothing tells the fixed part of a rise from the rest, and the error would kill nodes.

**Test:** Its script in `tests/known_issues/`.

**How it ended:** Fixed in 0.6.0 by [prices and budgets](../memory-budgets.md). A failure's headroom is now disk, so three nodes keep none in memory. The same stream reached 1.97M cells with a peak of 87% (one run). Test: `test_three_small_nodes_hold_more_than_a_million_cells`.
