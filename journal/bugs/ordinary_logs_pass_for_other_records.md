# ordinary_logs_pass_for_other_records

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Four ordinary logs were left out whole as records other than connections.

**Cause:** The marks of other records were too wide.

**Still open.** For `open_connections.csv` and tables with `in_iface` or `instance_id` the marks are narrower now, and `test_a_log_is_read_rightly` in `tests/test_exporters.py` has them. Zeek's JSON that is cut down to `ts`, `uid` and `id.*` is still left out, unless `--all-records` is given. Its rows equal the bare rows of Zeek's other logs, which would count twice, and a stored row cannot be taken back.
