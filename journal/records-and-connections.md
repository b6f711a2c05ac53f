# Records and connections

## The problem

The tensor counts connections, and release 0.5.0 counted records. Eighteen small logs showed it, most with exit code 0. A firewall's create, update and delete were three connections.
One SSH session, cut at an active timeout of 60 s, was 240, and was listed as a beacon. Fragments went to port 0, and an unknown exporter's replies made each server a scanner.

0.5.0 could not keep state between records, because it knew a log by its entries: a rerun had to give the same ones with or without the neighbouring files
([the trial](bugs/rotation_parts_reply_from_request.md)). Now that a log is known by its bytes, a different reading costs a row and no longer blocks a log.

## The design

- **A table says what an exporter's record stands for:** a connection, a session's event, one direction for a time, a packet, or unknown. It names the columns for each role.
  Formats only cut lines into named values. Adding an exporter that writes CSV, JSON or pairs is one row.
- **A connection counts at its first record.** Its flow has that record's index, and flows come in that order, so one number is a cursor.
- **No state is stored.** A resumed log is read again from its start. The memory of connections (`Past`) forgets by row numbers and never by the clock, so the flows follow from the bytes.
  A test and a fuzz target compare a whole reading with one in pieces.
- **The memory goes from file to file** of a rotation. Without that, five-minute files turn a long connection into a beacon of five minutes.
  A file that cannot be handed its predecessor's memory reads the last seven files again.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Which of a session's events counts? | Only the creation, with no memory. Only the end. The first that is seen. | The first seen. Palo Alto and FortiGate log only ends by default, and can add starts, so either fixed rule loses a whole site's log. |
| And interim reports? | The first seen, or never. | Never, where the exporter marks them. Then a file that is read alone counts a connection at most once more, and not at every report. Azure and Packetbeat mark exactly one record, and need no memory. The cost: Packetbeat's long connections come late, as Zeek's do. |
| A TCP record with no SYN and no known past | Leave it out, or count it. | Count it. Leaving it out needs no memory, but loses ACK scans, sampled flows, and whatever was open when the exporter started. |
| A cut flow or a beacon, with no flags | A fixed gap, or one relative to the record's length. | Relative. A fixed gap must be long enough for a slow flow's next packet, and would then join the calls of a quick beacon, which last for a moment each. AWS may give one packet a whole window, so a cut record needs three. |
| The memory's limit | 0.5.0's slots, where a newer flow overwrites at random. One order by age. Two. | Two: 450,000 open connections and 150,000 others survive each sweep. With one order, a scan of a million probes between two records of a session would push the session out. |
| A syslog date with no year | The clock's year, the file's, or a refusal. | A refusal that names `--year`. A copied archive would land in the wrong year in silence. |

These were reasoned from the exporters' manuals and checked on made-up records. Only nfdump's CSV and Zeek's logs were at hand as real data.

## What real data corrected

Two real sets of Zeek's connections were written again as CSV under names that no exporter has, with source ports and durations. Nearly every row should then count.

| Rule for an unknown exporter | Of 19,833 rows with ports, left out as replies |
|---|---|
| One pair of opposite flows shows that replies have rows | 306 |
| Most flows from a service's port must have an opposite | 32 |

**The first rule was a wrong guess.** The logs have 7 pairs of ports with rows both ways, where Zeek lost track of a connection. The first of them made every later scan from a low port a reply.
With the second rule, such a flow always waits, so that a reply which is exported before its request does not count against the log.
The rules for further records took 3 rows of that set, and 11 of the other's 91,665. Those that were looked at are the late packets of a connection, which Zeek had logged apart.

**A second wrong guess:** a record of one packet with SYN and ACK is a reply. That is so, but a benchmark file that gave every row the flags of a whole connection lost 43,215 of 90,973 flows.
A log that counts something else as `packets` would too. The rule now holds only without PSH.

The real nfdump log gives the same 2,317 entries as 0.5.0.

**A third:** `type` as a usual name for an event made goflow2's `SFLOW_5` IPFIX's event 5, an update, and every sample was left out. One-way exporters now have a narrow list of their own.

## A second set of shapes

A reader who had not written the rules made up 118 more logs, most of them of unknown exporters. 48 were read rightly, 2 were refused, and 68 gave wrong counts with exit code 0. In 14 of those, 0.5.0 had been right.

| Kind | Cause | Change |
|---|---|---|
| All rows between two hosts became one | `N/A`, `-1` and `NULL` passed for ids, and an id tied rows for ever. | A list of placeholders. An unknown exporter's id ties rows for about half an hour. |
| The same | The last word of `software_update` passed for an event. With no source port, one start swallowed any number of ends. | A name of several words must also name a connection. Each start takes one end. |
| Each event counted | Only one column was looked at, and only its last word. | Every column that is named like an event, CEF's header among them, and every word, also in `[NEW]` and `SessionStart`. |
| Each cut record counted | The end or the duration had another name. AWS's flows are busy for part of a window. Argus's records last just under 5 s. | The end is named like the start. A duration may have a unit. AWS's TCP may pause for a minute. |
| A router's copies of a flow on its way in and out both counted | They differ only in their direction. | The direction is a part of the observer. |
| A whole log was left out for having no port | Its port had an unknown name, and its protocol was one such as `https`. | It is refused. |

The real sets, written as unknown CSV, corrected two guesses here too.

- **"No host opens two TCP connections between the same ports within a second."** That took 440 of 91,665 rows: a refused call is tried again after half a second, and Zeek logs each. The rule now needs a reply in the log, and that set loses 2 rows, where it lost 11.
- **A shortest cut record of 4 s** took 36 rows of the other set in place of 6, since a blocked call's SYNs last that long. At 4.5 s it takes 21.

These still give a wrong count with exit code 0:

- With no source port, a user's session id, and a `status` of `open` and `closed` that is a probe's result. The same bytes are also the reports and events of one connection.
- Records of one connection, seconds apart, with no known word, id, flags or end. A quick beacon from one port looks the same. So do sparse keep-alives from AWS, Argus and pmacct with no flags.
- A client's port of a lower class than its server's, other than [NFS's](bugs/nfs_client_is_stored_reversed.md). The pair counts once, in the reply's direction.

## Speed

`format_speed` on one core of a busy machine, in ns a row, as the best of alternate runs. The last column adds the splitting of lines and the memory of connections.

| Sample | 0.5.0, parsing | Now, parsing | Now, as connections |
|---|---|---|---|
| Four columns of CSV | 104 | 114 | 154 |
| Zeek's table | 123 | 129 | 173 |
| Zeek's JSON | 281 | 288 | 374 |
| Suricata | 303 | 339 | 417 |
| nfdump's CSV | 168 | 190 | 428 |
| FortiGate | Refused | 638 | 880 |

Parsing is 2% to 13% slower, for 27 roles in place of 12. `ingest --dry-run` of 5 million one-way rows took the same processor time as 0.5.0 (3.4 to 3.8 s) and 205 MB against 190.
But it took 2.4 to 2.6 s by the clock against 1.7 to 2.0, at a load of 70, so more of it now runs on one thread. The memory's look-up is a likely part: it is a cache miss, and is not prefetched.

## Not done

- A reply between like ports that ends a file is sent before its request is read. The request is then left out, so the count is right and the direction wrong.
  To mend it, a file would have to be held until the next exists.
- Cisco's ASA does not say in a teardown which end began, so a log of teardowns alone gives nothing.
- Check Point's and SonicWall's own forms are refused for their names.

## A stated direction

The tester's made-up shapes had one more kind: a log that marks its replies in a column, and has no source port. Its replies were sent, since only records with a source port, an id or an event were judged at all,
and only `is_reply` with the value `true` was read. A stated direction now decides under any of its usual words, with or without a source port. Eight cases in `tests/exporters/test_exporter_records.py` failed before.

## The rules in 0.6.0

The summary counts each kind.

**Broken rows** are also reported as `FILE: line N: cause`. A file with no flow that can be read is refused with the cause.

**Rows with no port:** ICMP and the like, and later IP fragments. `--portless` sends them as port 0.

**A count** of zero, `-` or null, and AWS's `NODATA`. An empty `count` is 1, but an empty column that `--column` names is zero.

**Replies**, which would make a server look like a scanner. Ports fall in three classes: below 1024, below 32768, and the rest.

- A column that says so decides, such as `is_reply`, or a `direction` of `request` or `reply`. It needs no source port.
- Otherwise a SYN without ACK is a request, and so is a UDP flow with no payload.
- Any other flow is a reply if its opposite came before, or if its source port is in a lower class than its destination port.
  So a UDP scan with a payload, from port 53 to high ports, is left out too.
- Within one class, the flow that began first is the request. A flow waits up to 256 rows for its opposite, or until the log is finished, and later rows wait behind it.
- An unknown exporter's flow from a lower class waits up to two minutes of the log's time. With no opposite, it is a reply only if most such flows had one.
  If replies turn out to have been sent, the file fails. `--one-way` and `--two-way` say whether replies have rows.
- In sampled input (sFlow, Google Cloud, or a sampling rate above 1), a reply with no request is turned round and counts. No count is scaled up.

**Further records of a connection**, which would look like a beacon. A record goes on with the last connection between the same two ports if:

- it has the same session id, or is a later event, such as `update` or `SessionEnd`, or reports the same start again;
- it is TCP with flags, and has no SYN;
- the record before lasted 4.5 s or more with over two packets, and the pause since is short: up to a quarter of that time, and at most two minutes. A known exporter's TCP may pause for all of that time, and AWS's for a minute;
- it is a packet or a sample within 20 s of the last (two minutes for samples of TCP), or it is reported within 5 s by another router or interface, or on its way out.

So a beacon that keeps its source port stays a beacon. Equal rows each count, and so does each record with a count of its own, as with `--column count=bytes`.
The latest 450,000 open connections are remembered, from file to file of a rotation too.

**Other records**, such as Zeek's `dns`, `conn_long` and `open_conn`, or a firewall's threats. If no row of a run is a connection, the run fails. `--all-records` sends these, and further records too.
