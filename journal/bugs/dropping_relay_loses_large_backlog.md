# dropping_relay_loses_large_backlog

**Found by:** a model testing restores

**Showed:** A syslog relay with no server read and dropped everything, and closed after 10 s. Of a backlog of 40 MB from a mock feed, events 1 to 2426 of 4000 never arrived.

**Cause:** Since [the fix for servers that confirm nothing](syslog_server_that_resets_gets_one_alert.md), a line counts as delivered once 16 MiB have followed it on a connection of over 6.5 s. Before, this relay lost nothing.

**Tried, and failed:** dropping lines only on a held connection. That put the loss off: the fourth connection began at event 2421 of 4000.

**Fix:** With no close, lines count as delivered only on a connection that has outlasted a long trial of 65 s. At 16 MiB, no new line is added until then. A held connection spreads a full backlog over that time, for servers with an idle timeout. If it is cut sooner, the forwarder goes back to closing, so a relay that cuts every connection can confirm the lines once it has a server.

**Measured** once each, with 4000 events of 10 KB and a mock relay that gets a server after 45 or 70 s:

| Peer | Events that arrived before | After |
|---|---|---|
| Drops, and closes after 10 s | 1580 | 4000 in 119 s |
| The same, and still cuts after 10 s with a server | 1580 | 4000 in 80 s |
| Drops, and closes after 30 s | 1580 | 4000 in 96 s |
| Drops, and closes after 60 s | 3880 | 4000 in 145 s |
| A sound server | 4000 in 13 s | 4000 in 13 s |
| A server that closes with a reset | 4000 in 20 s | 4000 in 79 s |
| The same, with an idle timeout of 1.5 s | 4000 in 22 s | 4000 in 81 s |

**Cost:** At a server that confirms nothing, once 16 MiB are unconfirmed, new lines wait 65 s on each new connection, where they waited 6.5 s. One that also cuts every busy connection sooner gets no further than those 16 MiB: it does just what this relay does.

**What remains:** A relay that reads and drops for over 65 s still [passes for a server](patient_balancer_passes_for_syslog.md), and loses all but the last 16 MiB.

**Not built:** reading the events again when the peer closes. It also needs an age after which the bookmark moves, and would repeat far more lines.

**On the way:** `test_a_syslog_server_that_confirms_nothing_gets_every_event[resets]` failed once, and its log's times showed a third connection that was closed, not held. By the code, the wait for a trial's end was rounded down to a millisecond, so a quick reset could come before that end and not be counted. It is now rounded up.

**Test:** `test_a_relay_that_drops_a_large_backlog_loses_none_of_it` in `tests/alerts/test_delivery.py`
