# patient_balancer_passes_for_syslog

**Still open.** A syslog balancer with no server loses events if it holds the connection until the forwarder closes it.

**Reproduced** by a model writing tests of the open bugs. A listener read until the forwarder closed, dropped the first event and closed. The next connection began with the second event. On the wire this equals a sound server, so only an acknowledgement can mend it.

**Weighed, and not built:** a longer trial only moves the bound. Repeating the last connection's lines survives one dropped connection but not two, and doubles every line at a sound server. Since both peers send the same packets, a forwarder that ever stops repeating a line to the one has lost it at the other.

**Test,** expected to fail: `test_a_balancer_that_gives_up_late_loses_no_event` in `tests/known_issues/test_lost_alerts.py`.

**A second reading,** by a model that had not written the above, tried the two signals that it leaves out. TCP's window shows whether the peer reads, and now [confirms old lines](syslog_server_that_resets_gets_one_alert.md), but this peer reads all. A connection that is never closed would wait for the balancer to give up, but this one never does. The argument stands. Only a protocol with acknowledgements helps, as `--webhook` has.
