# similar_misjudges_unsure_rows

**Found by:** a tester of 0.8.0's answers.

**How it showed:** for a host whose rows are unsure, its exact twin scored 0.10, and a proxy with 100 times the cells 1.00.

**Cause:** a query's total had the sum of the unsure cells, but not their number. So every host with only such rows seemed to have one cell, both as a source to discount and as a rare target.

**Fix:** its queries ask that unsure cells be counted too, by a flag that is sent from level 9 on.

We first gave every total a second number, in a last field that we thought 0.8.0 would pass over. A page of rows is read strictly, so a node of 0.8.0 answered "bytes are left over" to every query with unsure rows in mid-upgrade. Only the test with the real release showed that. To take the unsure flows for their number would have needed no change of a message, but one heavy cell would then look like a proxy.

**Test:** `test_unsure_rows_count_as_sure_ones_do` makes a random half of the sources unsure, and demands the same lists and scores. It fails on 0.8.0. `test_each_release_reads_the_unsure_sums_of_the_other` covers the message, with the real 0.8.0.
