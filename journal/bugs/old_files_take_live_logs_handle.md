# old_files_take_live_logs_handle

**Found by:** a model testing the clients and connectors

**How it showed:** With 600 finished logs and a limit of 1,024 open files, a new log lost its last rows when it was moved out, with exit 0.

**Cause:** A listed file never gave its descriptor back.

**Fix:** Finished files are closed to keep a sixteenth of the descriptors free, and a file that has none gets one at the next look, the newest first. The first try closed the oldest, and a model that tested it lost the last flush of a calm log. Now a file that a writer has open is never closed, and one that was seen to grow goes last.

**Test:** `test_finished_files_give_their_descriptors_to_a_new_log` in `tests/ingest/test_ingest_watching.py`.
