# logs_of_one_hour_refuse_each_other

**Found by:** a model testing the clients and connectors.

**How it showed:** A sound log with times cut to the hour was refused at every run as an edited copy. Release 0.4.0 sends it.

**Cause:** It began with another log's first flow, and had that one's second among its next 16. The fix of [rerun_with_portless_counts_twice](rerun_with_portless_counts_twice.md) took that for rows put in,
since two long logs do not share their first second. They do if times are rounded.

**Fix:** If all times are whole minutes, the next batch must match too, but for two rows put in. A sum can be searched for that many.

**Test:** `test_logs_of_one_hour_begin_with_the_same_busy_flows`, and as its control `test_a_log_with_seconds_is_refused_however_many_rows_were_put_in`, in `tests/ingest/test_ingest_chance.py`.

**Cost:** A copy of such a log with a row put in by hand as its second, and over two more in its first large batch, passes for another log, as in 0.4.0. Other flags are still recognised.
