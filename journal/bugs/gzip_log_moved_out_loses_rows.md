# gzip_log_moved_out_loses_rows

**Found by:** a model testing the clients and connectors

**How it showed:** A live `flows.csv.gz` was appended to and then moved out of the folder. Its last rows were lost in silence. 0.4.0 has it.

**Cause:** Every packed file was closed once it was sent and a minute quiet.

**Fix:** A packed file is closed only once its log has a later file, or when descriptors are short.

**Test:** `test_a_packed_live_log_is_followed_out_of_the_folder` in `tests/ingest/test_ingest_watching.py`.
