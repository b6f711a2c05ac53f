# upgrade_ends_memory_refusal

**Found by:** a model testing the core

**How it showed:** A node of 500 MB refused at 820,000 cells under 0.4.0. Upgraded, it took 300,000 more and peaked at 753 MB.

**Cause:** Release 0.4.0 did not keep what a refresh takes over a restart. The new build recovers with no refresh, and so planned with no rise.

**Fix:** A node that was refusing under 0.4.0, and has no measurement, takes a refresh to hold four copies of its rows. In three runs it then took nothing more.
The guess is no larger than fills the limit, so a restart with a clearly higher limit ends the refusal. The guess may be far too high,
so [a refresh replaces it](upgrade_misjudges_memory.md).

**Test:** `ANodeThatWasFullBeforeItsUpgradeGuessesARiseThatAHigherLimitHolds` in `src/intake/headroom_test.cc`.
