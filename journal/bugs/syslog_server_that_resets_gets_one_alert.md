# syslog_server_that_resets_gets_one_alert

**Found by:** a model testing the connectors

**Showed:** A server that closes with `SO_LINGER` 0 got the first event for ever. So did one that never closes, or has an idle timeout of 5 s.

**Cause:** Only a plain close confirmed lines, and later lines waited for that.

**A first fix:** After any failure, new lines go along with the repeated ones.

**Tried and undone:** taking the second reset in a row for delivery. It [lost events](resetting_relay_loses_alerts.md).

**Test:** `test_a_line_that_syslog_never_confirms_holds_up_no_other` in `tests/alerts/test_delivery.py`

**The rest of the fix:** The repeats came from closing. After two connections whose close confirmed nothing, the next is held open, and takes each new line once. It is held for a minute, or as long as the failures have lasted, so the gaps between repeats double.
The stall came from waiting for a close at 16 MiB. A peer that reads nothing takes no more than the buffers hold, so a line has been read once 16 MiB have followed it on a connection that outlasted the trial. It is then dropped, and the bookmark follows. A backlog of that size is spread over the trial, so that a short idle timeout cannot cut it off.

**Not built:** empty lines against an idle timeout. They would carry a relay with no server through the trial too, and its events would be lost.

**Cost:** A server that closes first still gets its unconfirmed lines with each new one, and otherwise every ten minutes in the end, since a balancer with no server does just the same. After such a balancer's outage, old lines wait up to a quarter of its length, unless a new one comes. A relay that holds a dead connection delays them by up to its outage's length. One that reads and drops over 16 MiB, and outlasts the trial, [passes for a server](patient_balancer_passes_for_syslog.md).

**Its test:** `test_a_syslog_server_that_confirms_nothing_gets_every_event` in `tests/alerts/test_delivery.py`. It replaces `test_a_syslog_server_may_close_with_a_reset`, which wanted a third connection to leave out the first line. `test_a_relay_that_reads_nothing_loses_no_event` wants the opposite after the same packets, so no program could pass both.
