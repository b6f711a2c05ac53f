# run_skips_log_rotated_meanwhile

**Found by:** a model testing the clients and connectors.

**How it showed:** A plain run exited 0 without a log that was renamed while it waited.

**Cause:** Files were listed by inode and opened by path.

**Fix:** A file is opened when it is listed. See [Rotation](../rotation.md).

**Test:** `tests/ingest/test_ingest_rotation.py`, `test_a_file_is_renamed_while_it_waits_for_its_turn`.

**Cost:** A descriptor for each file, up to half of the limit.
