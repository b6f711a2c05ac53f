# patient_balancer_passes_for_syslog

**A limit of plain syslog.** A syslog balancer with no server loses events if it holds the connection until the forwarder closes it.

**Reproduced** by a model writing tests of the open bugs. A listener read until the forwarder closed, dropped the first event and closed. The next connection began with the second event. On the wire this equals a sound server, so only an acknowledgement can mend it.

**Weighed, and not built:** a longer trial only moves the bound. Repeating the last connection's lines survives one dropped connection but not two, and doubles every line at a sound server. Since both peers send the same packets, a forwarder that ever stops repeating a line to the one has lost it at the other.

**Tests,** in `tests/alerts/test_receivers.py`: the same balancer loses nothing with `--relp` (`test_a_peer_that_drops_what_it_reads_loses_no_event_of_relp`), and with `--syslog` the loss shows (`test_a_line_that_plain_syslog_loses_leaves_a_gap`).

**A second reading,** by a model that had not written the above, tried the two signals that it leaves out. TCP's window shows whether the peer reads, and now [confirms old lines](syslog_server_that_resets_gets_one_alert.md), but this peer reads all. A connection that is never closed would wait for the balancer to give up, but this one never does. The argument stands. Only a protocol with acknowledgements helps, as `--webhook` has.
