# log_named_syslog_fails_silently

**Found by:** a tester of 0.8.0's clients, with `log_named_syslog_counts_again`.

**How it showed:** rsyslog keeps a `syslog.log` for each firewall. One firewall was missing from the map of sites, and another's dates had no year. `ingest --strict` exited 0 with 50 of 200 rows, and named no file. A sound `open_conns.csv` was not read at all. In the second script, 900 connections counted 960 across a rotation.

**Cause:** Zeek has 75 logs with no connections, and their names are everyday ones. Four places took the name alone for proof: any fault before the first flow was dropped, the file got no memory of the one before it, its truncation went unreported, and a name like that of Zeek's long connections skipped it.

**Fix:** all four now ask `parsers::is_other_zeek_log` or `is_long_connections`. The name only raises the question, and the first line can refute it: a syslog header, a firewall's message, a flow that is not Zeek's, or a table's header without Zeek's columns. A file that cannot be unpacked is reported.

To demand proof that a file *is* Zeek's was not built. Its `stderr.log` and `conn-summary` are free text, so every folder of Zeek's would fail.

**Test:** three tests in `tests/ingest/test_file_names.py`, which fail on 0.8.0.

**Left over:** for Zeek's long connections only a table's header refuted the name, so a syslog named `open_conn.log` was still skipped. Both names now share one test of the first line (`test_a_syslog_is_read_although_its_name_is_that_of_long_connections`).
