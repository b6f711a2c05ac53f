# stopped_follower_hides_unreadable_file

**Found by:** a model testing the clients and connectors.

**How it showed:** A followed CSV had no header. Its rows counted as broken with no message, and the follower exited 0 when it was stopped.

**Cause:** A file with no good row is refused after 1,000 rows, or at its end. A follower sees an end only after a quiet minute, and did not judge the file at a stop.

**Fix:** A follower that stops refuses each file that has only broken rows so far, with the cause, and exits 1.

**Test:** `test_a_stopped_follower_fails_for_a_file_with_only_broken_rows` in `tests/ingest/test_ingest_rotation.py`.
