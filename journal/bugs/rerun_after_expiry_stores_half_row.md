# rerun_after_expiry_stores_half_row

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Once the oldest rotated log was deleted, a rerun stored the half line that the next began with.

**Cause:** The half was skipped only while the file before it was there.

**Fix:** A table's entry on line 1 that begins no known log is doubted in two ways. If its time has [lost digits](good_first_row_dropped_for_second_rows_time.md), it is broken.
If the receipts show that the log was sent from its second entry on, line 1 is not sent, the rest is, and the file fails with the cause.
It fails because a log of one row that is joined to a sent one is the same bytes.

**Test:** `test_the_end_of_a_split_line_is_no_row_once_its_start_has_expired` in `tests/ingest/test_ingest_rotation.py`.

**Cost:** A folder whose oldest log begins inside a first field other than the time gives exit 1 until that log expires too.

**What cannot be told:** If the file before was deleted before any run, `0.0.0.11,...` may be a whole row or the end of `10.0.0.11,...`. It is sent.
