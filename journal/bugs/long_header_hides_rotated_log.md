# long_header_hides_rotated_log

**Found by:** a model testing the clients and connectors

**How it showed:** With a header of 1 KiB or more, a log that was begun and rotated between two looks was never sent, with exit 0. 0.4.0 has it.

**Cause:** Only the first line or KiB of each file was compared, so every rotated file passed for a copy of the live one.

**Fix:** A KiB after the first line is compared, and the live log must also have the file's last bytes.

**Test:** `test_a_long_start_hides_no_log_that_was_never_seen_live` in `tests/ingest/test_ingest_watching.py`.
