# cut_line_of_other_kind_blocks_log

**Found by:** a model testing the clients and connectors.

**How it showed:** After `icm` was sent for `icmp`, no run could send the rest.

**Cause:** The matcher tried the cut forms of entries only.

**Fix:** Such a line is left ([Unfinished lines](../unfinished-lines.md)). If one was sent, the matcher also tries the cut
forms of the rows that are left out.

**Test:** `tests/ingest/test_ingest_unfinished.py`, `test_a_row_of_another_kind_that_was_sent_cut_does_not_block_its_log`.

**Cost:** None.
