# fortigate_cef_session_counts_each_report

**Found by:** a model testing logs.

**How it showed:** One session in CEF counted 91 times, once for each report, and looked like a beacon.

**Cause:** CEF renames FortiGate's fields, so the log was read as an unknown exporter's.

**Fix:** FortiGate's CEF names have their own entry. Its security events are other records, as in its default format.

**Cost:** None.

**Test:** "fortigate's cef" in `tests/exporters/test_syslog.py`.
