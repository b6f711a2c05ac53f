# json_array_of_one_row_counts_twice

**Found by:** a model testing the clients and connectors.

**How it showed:** A JSON array had one flow at a run, and was then written anew with more. That flow counted twice, with exit 0.

**Cause:** A log is named by its first line, and the comma that now follows the object changed the name. Clusters hold such names, so their formula stays.

**Fix:** An array's first object is also looked for without its comma, and the array keeps that producer. A producer of its own for the rest [lost rows](array_of_one_flow_swallows_its_repeats.md).

**Test:** `test_an_array_grows_from_one_flow` in `tests/ingest/test_ingest_chance.py`.
