# expired_huge_count_blinds_the_gate

**Found by:** a model testing the fit and the factors.

**How it showed:** After a count of 4294967295 had expired, versions had 0.44 of a refit's fit.

**Cause:** The gate's running totals never fell, so beside 1.8e19 a batch was lost in rounding.

**Fix:** Every full refresh starts the books afresh. Totals that dwarf the tensor close the gate until one has run,
which also mends a model that 0.4.0 stored.

**Test:** `src/cp/sudden_events_test.cc`, `AHugeCountThatHasExpiredLeavesNoTrace`. `gate_test.cc` has the stored totals.

**Cost:** None.
