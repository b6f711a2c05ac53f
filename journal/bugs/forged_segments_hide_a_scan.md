# forged_segments_hide_a_scan

**How it showed:** a probe with PSH, ACK and data, or with RST, looks like the middle of a connection whose start is out of sight. It was stored as unsure, and findings skip those. Only a volley of one size from one source port counted. 0.7.0 had counted all of them, in a feed's first log.

**Cause:** the volley was kept for each source port, so it tested only one of a client's habits.

**Fix:** a host has one volley of segments. A small record that nobody has acknowledged fits if it breaks any of three habits, and twenty of them to different targets count.

| A client | So this fits |
|---|---|
| Calls from a new port each time | The last one's port and size, as before |
| Uses few services of one host | Another port under 32768 of the last one's host, in any size, also in a log with no counts |
| Acknowledges the answer to its data | One packet with no FIN or RST, to any host |

A segment that does not fit, is large, or is acknowledged takes eight off the score. That keeps a gateway out whose idle connections send heartbeats.

| Not built | Why |
|---|---|
| Findings list a source whose unsure cells are a scan | Unpaired datagrams from servers are unsure too, and the cell does not say which kind it is |
| Any twenty unacknowledged segments | A browser closes its idle connections with one RST each, and none is answered. Each would count again in a log that is read alone |

**Limits:** each row has two equal inputs.

| The input | One truth | The other | Chosen |
|---|---|---|---|
| To one port of many hosts from changing ports: RSTs, several packets each, or no counts | A sweep | A client that closes or polls, where the answers take another route | Unsure |
| The same with one packet of data each, and nothing else from that host | A sweep | Heartbeats of connections that began out of sight | They count, or a sweep could hide |

**Test:** `tests/exporters/test_unsure_rows.py`.
