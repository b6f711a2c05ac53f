# similar_misjudges_unsure_rows

**Found by:** a tester of 0.8.0's answers.

**How it showed:** for a host whose rows are unsure, its exact twin scored 0.10, and a proxy with 100 times the cells 1.00.

**Cause:** a query's total had the sum of the unsure cells, but not their number. So every host with only such rows seemed to have one cell, both as a source to discount and as a rare target.

**Fix:** the total counts them too, at 8 bytes a row. They travel in a last field that 0.8.0 passes over. To take the unsure flows for their number would have needed no change of the message, but one heavy cell would then look like a proxy.

**Test:** `test_unsure_rows_count_as_sure_ones_do` makes a random half of the sources unsure, and demands the same lists and scores. It fails on 0.8.0. `test_each_release_reads_the_unsure_sums_of_the_other` covers the message, with the real 0.8.0.
