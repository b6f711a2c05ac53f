# srx_plain_syslog_gives_nothing

**Found by:** a model testing logs.

**How it showed:** Juniper's default syslog gave no flow, and the false cause that no row was a connection.

**Cause:** Only its structured form was read.

**Fix:** The plain forms of created, closed and denied sessions are read, with the layouts of old and new releases that public samples show.

**Cost:** None.

**Test:** "srx's plain syslog" in `tests/exporters/test_syslog.py`.
