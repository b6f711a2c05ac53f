# ordinary_logs_pass_for_other_records

**Found by:** a model trying to break the fixes to `ingest`.

**How it showed:** Four ordinary logs were left out whole as records other than connections. One was Zeek's JSON, cut down to `ts`, `uid` and `id.*`.

**Cause:** The marks of other records were too wide. And a row that is cut down so equals a bare row of Zeek's other logs, so no rule about one row can be right.

**Fix:** The marks are narrower. A bare row is judged by its log: it is another record if the file is named as another log, or if a row as Zeek writes it
is above it or among the first 16, for which [it waits](followed_zeek_stream_is_blocked_for_good.md). Otherwise it is a connection, as in 0.4.0.

**Test:** `test_a_log_is_read_rightly` and `test_the_bare_rows_of_a_log_that_is_named_as_another_are_left_out` in `tests/exporters/test_exporters.py`.

**What cannot be told:** Another log that is renamed or piped, and has only bare rows in its first 16 lines, passes for connections until its first fuller row.
Cut-down rows that are joined below uncut ones are left out, and counted in the summary.
