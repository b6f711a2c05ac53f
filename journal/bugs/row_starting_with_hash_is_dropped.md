# row_starting_with_hash_is_dropped

**Found by:** a model testing the clients

**How it showed:** Rows whose ignored first column was `#N/A` vanished, even with `--strict`.

**Cause:** Any line that began with `#` was a comment.

**Fix:** Such a line is a row if it has the header's width and an address, unless only the `#` spoils it.

**Test:** `tests/exporters/test_exporters.py`, "a first field that starts like a comment" and "a row that is commented out".
