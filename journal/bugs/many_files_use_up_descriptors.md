# many_files_use_up_descriptors

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** 3,000 small logs mostly failed under a limit of 1,024 open files.

**Cause:** The jobs were not bounded by that limit.

**Fix:** There is at most one job for 20 descriptors.

**Test:** `test_many_logs_share_few_descriptors` in `tests/ingest/test_ingest_neighbours.py`.
