# array_of_one_flow_swallows_its_repeats

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** A JSON array was sent with one flow. Every equal flow that then followed it was lost, with exit 0.

**Cause:** The first fix of [json_array_of_one_row_counts_twice](json_array_of_one_row_counts_twice.md) gave the rest of the array a producer of its own. Its look-up found the log of one entry again, for each repeat.

**Fix:** Only an array's first object is looked for without its comma, and the array keeps the producer that it had. A join finds it in the same way.

**Rejected:** To keep the rest apart. If it begins with an equal flow, it has the name that the whole array has at the next run.

**Test:** `test_an_array_of_one_flow_grows_by_equal_ones` in `tests/ingest/test_ingest_chance.py`.
