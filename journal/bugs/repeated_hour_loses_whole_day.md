# repeated_hour_loses_whole_day

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** A log that began in the hour that repeats was refused with all its later hours.

**Cause:** Its first 1,000 rows were broken.

**Fix:** Such rows do not count against the file.

**Test:** `test_a_log_is_read_rightly` in `tests/exporters/test_exporters.py`.
