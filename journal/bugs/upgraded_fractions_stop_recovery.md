# upgraded_fractions_stop_recovery

**Found by:** a model testing upgrades

**How it showed:** In a cluster that had taken fractional counts under 0.3.0, one crash under 0.4.0 stopped publishing:
"the recovered cells differ".

**Cause:** The upgrade notes that nothing is known of the old counts, but the check heeded that only for generic
tensors. Flows can have fractions too, and a replay adds them in another order.

**Fix:** Counts of an unknown kind are checked as fractions are, by the number of cells and the sum of squares.

**Test:** `Recovery.FlowsThatAnEarlierReleaseAdmittedMayHaveFractions` in `src/engine/attempt/arrears_test.cc`.

**Cost:** A cluster that has batches from 0.3.0 or before has [the check for fractions](recovery_of_fractions_skips_digest.md) for good.
