# component_with_columns_of_zeros

**Found by:** a model testing the fit and the factors.

**How it showed:** Versions listed components with a weight such as 1e-16, whose columns were all zeros.

**Cause:** A round zeroed their last entries, and the carried Gram matrices kept a rounding error.

**Fix:** A column that has fallen to 1e-4 of its component's largest in square, or a component below what any entry
could hold, closes the gate. The refresh computes it afresh.

**Test:** `src/cp/gate_test.cc`, `AColumnThatRoundsHaveAllButZeroedClosesIt`.

**Cost:** A full refresh when it happens.

**Wrong guesses:** The first rule alone missed the case in which all columns go in one round.
