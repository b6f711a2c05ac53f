# verify_passes_a_version_that_falls_short

**Found by:** a model that tested 0.8.0 against refits in NumPy.

**How it showed:** Beside a busy service, 31 sweeps got few components, and the version had 0.938 of a refit's fit. `tidecp verify` exited with 0. Its seeded refit was below the live model.

**Cause:** Since 59e84416 the seeded refit was the refresh's own `improve()`. It searched the same kind of core, and so missed the same patterns. Random starts find few scans. Every test that judged by `verify` was as blind.

**Fix:** The seeded refit has its own seeds and steps, and reads all cells in each: `src/cp/search/seeded_refit.cc`. A signed `verify` also starts from a nonnegative model again. [The judge of the fit](../judge-of-the-fit.md) has the design and the figures.

**Test:** `SeededRefit.FailsAModelThatLacksWhatNoCoreCouldShow`, on one member and on three. The old `verify` gave its model 0.998, where the planted one shows 0.94. The script also says OK once the search is mended, so it was run on a build that had the new `verify` and the old search.
