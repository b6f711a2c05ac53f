# late_row_costs_a_whole_search

**Found by:** `test_a_small_batch_costs_few_bytes_with_all_that_follows_it`, on eight nodes with 250,000 entries, after [patterns came to follow their cells](../patterns-from-cells.md). It is eased, and still open.

**How it showed:** every second batch of 100 rows set off 14.7 MB between the nodes. In 0.8.0 those batches cost 0.5 MB.

**Cause:** a search for patterns began in each pause once a thousandth of the tensor had come. The bytes were bulk traffic, with no refresh, and came at just that rhythm. By the code, a few late rows among the batch now have the closed hours judged again, where 0.8.0 overlooked them. We first suspected the new rules for cores, but the count of refreshes did not move.

**What was done:** a search in a short pause now waits for five thousandths, or 5,000 entries. That only spreads the same bytes over five times the rows. A batch between the two shares gets its patterns after a pause of 45 s, or within four minutes, and not at once. The eight scripts of patterns still pass.

**A real fix** judges only the hours and sources that the late rows name.

**Test:** that test's long case watches past the 45 s, and is expected to fail.
