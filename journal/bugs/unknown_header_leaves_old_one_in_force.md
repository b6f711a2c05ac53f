# unknown_header_leaves_old_one_in_force

**Found by:** a model testing the clients

**How it showed:** Rows under a second header with unknown names were stored by the first, reversed.

**Cause:** That header counted as one broken row.

**Fix:** A line of the table's width whose fields are distinct words fails the file there. Calling the later rows broken
would have lost them with exit 0.

**Test:** `tests/exporters/test_exporters.py`, `test_no_row_is_read_by_the_header_before_its_own`.
