# palo_altos_cef_counts_threat_logs

Found by a model that tested 0.8.0. In Palo Alto's CEF each threat record counted as a connection, which made a beacon of one session. A session was dated by its end.

- **Cause.** It was read by the usual names. Its type is in the header, and its `start` is the time of logging.
- **Fix.** It has entries of its own, for the firewall and for the logging service. A log that 0.8.0 has partly sent goes on, since a cursor hashes rows and not flows.
- **Test.** `test_palo_altos_cef_counts_only_traffic_and_at_its_start`.
