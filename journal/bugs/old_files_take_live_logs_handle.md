# old_files_take_live_logs_handle

**Found by:** a model testing the clients and connectors

**How it showed:** With 600 finished logs and a limit of 1,024 open files, a new log lost its last rows when it was moved out, with exit 0.

**Cause:** A listed file never gave its descriptor back.

**Fix:** The oldest finished files are closed to keep a quarter of the descriptors free, and a file that has none gets one at the next look, the newest first.

**Test:** `test_finished_files_give_their_descriptors_to_a_new_log` in `tests/test_ingest_watching.py`.
