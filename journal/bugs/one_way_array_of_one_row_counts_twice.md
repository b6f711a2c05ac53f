# one_way_array_of_one_row_counts_twice

**Found by:** a model testing `ingest` after a pass of fixes.

**How it showed:** nfdump's JSON array of one flow between like ports counted that flow twice when it grew.

**Cause:** The name without the comma was made from the last object read, which is a later one if the flow waited for its opposite.

**Fix:** That name is made when the object is read, and stays with the entry.

**Test:** `test_an_array_of_one_flow_grows_by_equal_ones` in `tests/ingest/test_ingest_chance.py`.
