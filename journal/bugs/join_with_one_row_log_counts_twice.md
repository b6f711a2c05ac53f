# join_with_one_row_log_counts_twice

**Found by:** a model testing the fix of [short_log_passes_for_a_sent_one](short_log_passes_for_a_sent_one.md), which caused it.

**How it showed:** Dated logs were sent, and then joined with no headers under a name of the same rotation. One had a single row, with which another began. The short logs below that row counted twice.

**Cause:** One equal flow is taken for chance, so that row was new. A short log of the same rotation is sent again below new rows, and is then itself new to the next.

**Fix:** That rule does not hold where the new rows are just those of a short file at hand. Of 400 random joins of this kind on a real node, 62 now store a row twice, against 83, and 70 before the rule. No more rows are missing.

**What failed:** To know those rows by their number and the last one, or by their cells, took a log's own rows for a short file, and left a row out. All their lines are compared, since a join keeps those.

**Open in 0.5.0:** A join with no headers that is named as a rotated file, such as `flows-202601.csv` beside `flows.csv`, stores twice a short part that is the last or the next file of that rotation.
That is older than the rule above. A rotated log may also end with such flows by chance, and to take them for a join would lose them, so no fix was built. Keep a join's headers, or give it another name.

**How it ended.** Right, if the rows above the short log are a given file too. That shows the file to be a join, whatever its name ([the cursor](../cursor.md)). Without that file the bytes have [two readings](../cursor.md#bytes-with-two-readings).

**Tests:** `test_a_join_is_named_as_rotated_from_its_short_part` in `tests/ingest/test_ingest_short_logs.py`.
