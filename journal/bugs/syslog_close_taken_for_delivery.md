# syslog_close_taken_for_delivery

**Found by:** a model testing the connectors

**Showed:** With rsyslog down behind a TCP balancer, five events were lost, and nothing was logged.

**Cause:** Any end of the stream counted as an acknowledgement. A balancer accepts, reads, finds no server and closes.

**Fix:** A close counts only as an answer to ours. Lines are written at once, and the connection then has to stay open for 6.5 s, which outlasts a balancer's retries after a refusal. Its close must come within a second of ours, which rules out a balancer's longer timeouts. Until then the lines are kept, and the bookmark is not written. After a late close the next connection rests for twice as long before closing, so a server that is merely slow gets a repeat and then catches up.

**Cost:** An event that follows another by a few seconds waits up to 6.5 s. A forwarder that stops within that time repeats the lines. A backlog still goes at full speed.

**Test:** `test_a_balancers_own_close_is_no_delivery_to_syslog` in `tests/alerts/test_delivery.py`

**What failed:** The first fix wrote later events to the connection on trial, to spare them the wait. The script still lost them: its relay does not notice that its server has gone, and swallowed them. A connection now takes lines only while they come without a pause.
