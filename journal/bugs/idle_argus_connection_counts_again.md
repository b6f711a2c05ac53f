# idle_argus_connection_counts_again

**Fixed. Found by** a model that tried variants of Argus's reports.

`CON` says that a TCP connection is open, and is read as "this record was cut", which ties the next one for two minutes. A keep-alive every ten minutes counted each time. With `ra -Zb` the flags tie them for a day. The states of `-z`, `-Zs` and `-Zd` are not read at all.

**The fix:** a connection has a bit for "said to be open", which the roster hands on. A record that follows it within a day, and that the times do not tie to it, is unsure. It is not left out: `CON`, and ten minutes later `FIN`, is one connection, or one whose end was missed and a short new one between the same ports.

If the logs are sent side by side, each log's first report still counts.

**Test:** `tests/exporters/test_unsure_rows.py`.
