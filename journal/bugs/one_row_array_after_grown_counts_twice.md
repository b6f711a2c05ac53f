# one_row_array_after_grown_counts_twice

**Found by:** a model testing `ingest`. The case was rebuilt from its name.

**How it showed:** A JSON array was sent, and then an early copy of it that had one row. That row counted twice, with exit 0.

**Cause:** The comma after an array's first object is [part of its name](json_array_of_one_row_counts_twice.md). Only the name without it was looked for, never the one with it.

**Fix:** An array of one row is also looked for with the comma. If that log was sent, the file fails as an older copy, and nothing is sent.

**Rejected:** To pass it with exit 0. An array that has an equal flow by chance would lose its row in silence.

**Cost:** Such an array now fails too, until it grows or is sent under another `--sensor`. That hit 10 of 300 random folders of short arrays that share their busy flows.
No more of them lost a row with exit 0 than before.

**Test:** `test_an_array_of_one_row_comes_after_the_grown_one` in `tests/ingest/test_ingest_joins.py`.
