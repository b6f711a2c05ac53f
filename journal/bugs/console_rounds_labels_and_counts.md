# console_rounds_labels_and_counts

**Found by:** a model testing the answers of findings, lookups and the console.

**How it showed:** The console rounded labels past 2^53, and showed a count of 0.0004 as 0.

**Cause:** JavaScript reads every number as a double, and prints three decimals.

**Fix:** Long labels are read as strings, and counts are printed with all their digits.

**Test:** `test_shows_a_generic_tensors_long_labels_and_small_counts`.
