# link_with_numbered_name_loses_rotated_rows

**Found by:** a model testing the clients and connectors

**How it showed:** A follower of a link such as `fw-192.168.1.1.csv` lost the logs that it never saw live, in silence and with exit 0.

**Cause:** The link's name was read as that of a rotated file, so the files beside its target went to the log `fw.csv`, which nobody followed.

**Fix:** They go to the log that has the link's whole name.

**Test:** `test_a_linked_log_with_no_rows_is_copied` in `tests/ingest/test_ingest_watching.py`, with an address or a date in the name.
