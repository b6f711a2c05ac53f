# scans_beside_a_busy_service_get_no_component

**Found by:** a test of 0.8.0 on real clusters.

**How it showed:** Beside a week of one dense service, 3 of 31 large sweeps had a component, and the idle version had 0.805 of a NumPy refit's fit.

**Cause:** The service's cells used up the core, whose grain was then far above a sweep. Nothing compared the two, and no search read other cells.

**Fix:** A coarse core cannot end a refresh, and no check on one clears a debt. The scene now has 1.000, with all 31 sweeps. See [what a core may clear](../what-a-core-may-clear.md).

**Test:** `PatternsBesideABusyServiceGetComponents` and `NoCheckClearsPatternsThatComeOneByOne` in `src/cp/search/coarse_core_test.cc`.
