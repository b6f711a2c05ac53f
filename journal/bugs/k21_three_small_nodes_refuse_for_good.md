# k21_three_small_nodes_refuse_for_good

**Found by:** a model trying to break the fixes to memory

**How it showed:** Three nodes of 300 MB stopped at 450,000 cells, with peaks of 223, 68 and 67 MB.

**Cause:** By the code, `Headroom::note` multiplies the first worker's rise in a refresh by the reserve for a failure.

**Open:** No fix was tried.

**Test:** Its script in `tests/known_issues/`.
