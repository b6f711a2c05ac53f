# syslog_server_that_resets_gets_one_alert

**Found by:** a model testing the connectors

**Showed:** A server that closes with `SO_LINGER` 0 got the first event for ever. So did one that never closes, or has an idle timeout of 5 s.

**Cause:** Only a plain close confirmed lines, and later lines waited for that.

**Fix, in part:** After any failure, new lines go along with the repeated ones.

**Tried and undone:** taking the second reset in a row for delivery. It [lost events](resetting_relay_loses_alerts.md).

**Test:** `test_a_line_that_syslog_never_confirms_holds_up_no_other` in `tests/test_delivery.py`

**Still open:** A server that always closes with a reset, or first, or never, confirms nothing. It gets every line again with each connection, and no new ones after 16 MiB. `test_a_syslog_server_may_close_with_a_reset` in `tests/known_issues/test_lost_alerts.py` is expected to fail.
