# rotated_logs_last_rows_pass_for_the_next_log

**Found by:** a model testing the fix of [short_log_passes_for_a_sent_one](short_log_passes_for_a_sent_one.md), which caused it.

**How it showed:** A rotated log ended in the cells of a short next log, with the same first line, and with later lines that differed in an unused column. Those rows were left out, with exit 0.
So they were if the lines were equal, and the next log's last had no ending.

**Cause:** Receipts match by cells and counts. The rules that take such a match for chance compared the text of the lines, so they missed the matches that are most surely chance. A glance at a file also shows no unended line.

**Fix:** Those rules compare digests, as the receipts do: for a later log, for a short one of the same rotation, for one that goes on otherwise, and for the doubt that makes a file fail. A later log is also known with its unended line.

**Measured** on a real node, with 400 random folders of 2 to 6 short logs whose lines have one of two ids. Three in ten logs end in the first cells of the next.

| Folders | Before the fix that caused it | With that fix | Now |
|---|---|---|---|
| Every row stored once | 254 | 260 | 273 |
| Rows missing, and exit 1 | 36 | 93 | 90 |
| Rows missing, and exit 0 | 107 | 46 | 36 |
| A row stored twice | 3 | 1 | 1 |

In 2,000 folders of five other kinds, those with rows missing and exit 0 went from 109 to 108.

**Tests:** `test_a_rotated_log_ends_in_the_cells_of_the_next` and `test_a_log_ends_in_the_cells_of_one_that_was_rotated_before_it` in `tests/ingest/test_ingest_short_logs.py`.
