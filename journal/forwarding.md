# Forwarding events

Over 20 findings became six alerts on a counter, with no address in them. These are the choices behind `tidecp forward`. The options that lost were not built.

| Question | Chosen | Instead of |
|---|---|---|
| Where is the position kept? | In a file for each cluster, receiver and filter. Losing it only repeats events. | A cursor in the cluster, which needs a token that may send batches, and adds a batch for each delivery. |
| What is the stable id? | The event's own, with the cluster's first id. A resume skips ids. | A hash of the content, which may differ between two reads. |
| What is an alert? | A finding, labelled with what it is known by. | An event, which would notify at each growth, and leave a growing scan with hundreds of alerts to resolve. |
| Alertmanager forgets at a restart. | All alerts are sent again, from the list of findings and the events that are newer than it. That also resolves those that a restore took away. | Replaying events, of which the cluster keeps only the newest. |
| When has syslog got a line? | When the connection has outlasted a trial, and the server closes promptly after our half-close. One that dies with unread bytes resets instead, which the test shows. | A successful write, which only reaches our kernel; UDP; or RELP, which few servers speak. |
| A webhook answers 400. | It is retried for ever, and logged. | Dropping the event, which would lose all of them to one wrong setting. |

A syslog server that dies between reading a line and writing it still loses that line. So does a balancer with no server that holds the connection through the trial, and closes within a second of our side: no sender can tell that from a server. [The bug](bugs/syslog_close_taken_for_delivery.md) has the reasons for the trial, and [another](bugs/syslog_slow_close_stops_alerts.md) says when a late close counts.

## RELP

[No sender can tell](bugs/patient_balancer_passes_for_syslog.md) a patient balancer from a syslog server, so 0.8.0 promises each event only to receivers that acknowledge, and adds one for syslog.

| Question | Chosen | Instead of |
|---|---|---|
| Which client? | Our own, of about 120 lines, tested against rsyslog's `imrelp`. | librelp, judged from its source. `relpCltSendSyslog` returns before the answer, no call says which messages were answered, and a rejected one is freed. No bookmark could rest on that. It would have brought TLS. |
| How does a gap show? | A `sequence` in the JSON, whose count is saved just before the bookmark. | The event's id, which filters and resumes make skip. RFC 5424's `sequenceId`, which rsyslog's usual templates drop, and which begins again at a restart, hiding a loss just before it. |

Plain syslog's guessing stays. The rule that a close does not confirm lines added during a hold was removed once, since no test needed it. That lost an event which 0.7.0 delivers, so it is back with a test. By reading, each rule is what makes one test of delivery pass:

| Rule | Test in `tests/alerts/test_delivery.py` |
|---|---|
| The trial, and a prompt close | `test_a_balancers_own_close_is_no_delivery_to_syslog` |
| A longer pause after a late close | `test_a_syslog_server_that_always_closes_late_gets_later_events` |
| A reset confirms nothing | `test_a_relay_that_reads_nothing_loses_no_event` |
| Holds, and pacing | `test_a_syslog_server_that_confirms_nothing_gets_every_event` |
| Lines added during a hold wait for the next close | `test_a_close_confirms_no_line_that_a_held_connection_took_later` |
| The long trial | `test_a_relay_that_drops_a_large_backlog_loses_none_of_it` |

A plain client that writes and forgets would be far smaller, and would lose every event of an outage behind HAProxy, which 0.7.0 delivers.

A model that had not written it sent 36,002 events to rsyslog through 24 faults in mid-stream: kills of either side and of both, and pauses of up to 17 s. In three runs (rsyslog ended by SIGTERM, by SIGKILL, and by SIGKILL with a direct queue) no event and no number was missing, and 248 to 348 lines were repeats. rsyslog answers once a line is in its queue, so a kill could lose those, though none did.

## Rejected events

A 400 for every event is a wrong setting, and a 400 for one is that event's fault. The answers are the same, and only another event tells them apart.

| Option | Outcome |
|---|---|
| **Retry for ever, as 0.7.0 did, and log the event's id** | The order holds. One event can hold up a webhook until someone mends that or skips the event. |
| Drop it | A wrong setting loses every event. |
| Drop it once a later one is taken | It is lost although the receiver may be mended. Not built. |
| Keep it, and let other findings pass after 5 s | Built in fe4ed692, and removed. |

Passing lost for three reasons. It took 500 and 403 for rejections, so an ordinary outage of over 5 s could end between two requests and change the order. A receiver that relies on the promised order, and knows a repeat by the highest id, then drops the passed event for good. And the bug that led to it, a console URL that made every alert invalid, is refused at the start.

Alertmanager's alerts have no order among findings, so a request that gets 400, 413 or 422 is halved until the alert at fault is alone. At first the bookmark went past such an alert, and a restart lost a rejected end, which no list of findings brings back. The bookmark now waits.

## A silent sensor

Each node notes when it last acknowledged rows of each sensor, and the rule takes the maximum over nodes and over a day. The ledger could hold one figure for the cluster,
but that would change a stored format for what Prometheus already remembers. The price is that the alert ends a day after every node that knew the sensor has restarted.
