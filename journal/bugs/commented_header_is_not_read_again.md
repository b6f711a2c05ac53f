# commented_header_is_not_read_again

**Found by:** a model testing the clients

**How it showed:** In joined tables whose headers began with `#`, the second's hosts were swapped.

**Cause:** A comment was tried as a header only while there was none.

**Fix:** It is tried again if it has the table's separator, and no colon as a remark would.

**Test:** `tests/exporters/test_exporters.py`, "joined tables whose headers are comments".
