# resetting_relay_loses_alerts

**Found by:** a model testing the forwarder's fixes

**Showed:** A relay whose server was away read nothing, and dropped two connections after the forwarder. Their event never arrived.

**Cause:** [An earlier fix](syslog_server_that_resets_gets_one_alert.md) took the second reset in a row for delivery. The kernel also resets a connection that is closed with unread bytes.

**Fix:** That part is undone. Both peers acknowledge every byte and answer our close with a reset, so a sender cannot tell them apart, and a repeat is better than a loss.

**Cost:** A server that always closes with a reset confirms nothing again.

**Test:** `test_a_relay_that_reads_nothing_loses_no_event` in `tests/alerts/test_delivery.py`
