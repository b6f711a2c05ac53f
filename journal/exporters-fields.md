# Fields that were not read

Seven logs in the shape of real exporters', and two open bugs, were miscounted with exit code 0, although each row had a field that told what it was. The fixes add no exporter. `tests/support/exporter_rows.py` has made-up rows for each kind, and 0.7.0 failed 67 of the first 81 tests of `tests/exporters/test_exporter_fields.py`. The rest guard against fixing too much.

## Real datagrams

The 15 sets of captures with flows from the tests of logstash-codec-netflow (Apache-2.0) and Telegraf (MIT) went through nfcapd 1.7.1 and pmacct 1.7.7, to JSON and to CSV. Only these outputs changed.

| Exporter | Rows | Entries in 0.7.0 | Now | Cause |
|---|---|---|---|---|
| OpenBSD pflow, all four outputs | 26 | 13 | 7 | Six connections passed two interfaces |
| MikroTik IPFIX | 46 | 39 | 23 | 16 datagrams left an interface and came back |
| PAN-OS, nfdump's JSON | 8 | 7, four of them replies | 3 | Replies are `CREATE` events too |
| sFlow, pmacct's JSON | 6 | refused | 4 | Its start is `0.000000` |

nfdump's CSV does not say that a flow is sampled, so it gave 28 entries for a Juniper's 29 samples. H3C's 16 flows have no ports. No capture had a wrapped uptime or a NAT event, so those rest on made-up rows.

## Decisions

| Question | Chosen | What lost, and why |
|---|---|---|
| Who saw a flow? | The router, and its two interfaces in the order of the connection's ends | The input alone gives a request and its reply different observers, which the rule for NFS's ports compares. The sum of both was built, and missed the MikroTik's 16, which go 0 to 9 and then 9 to 0 |
| Cursors store a hash of the router | `kRouter` keeps 0.7.0's names, and new names go to `kObserver`, which no cursor sees | Letting an old cursor's "no observer" stand for any was built. `AnotherDevicesFirstLogCountsWhatIsOpen` then lost 10 connections of 30 |
| A flow changes its route | Another observer's record takes over if it ends later | Before, it was always a copy, so a tunnel would have counted again after each change |
| AWS's start may be 60 s late | Its window is its skew | 60 s for all would merge the calls of a beacon that takes two routes in turn |
| Does an event name the client first? | Not if it counts the packets of one direction only | Flags alone do not cover PAN-OS's UDP. Never believing an event loses an ASA's teardown whose client has the lower port |
| nProbe's two-way flags | With packets both ways, a SYN begins at the source. RST beside SYN is not one packet | The same for nfdump: `OUT_PKTS` may also be the count behind the device, so it does not show a reply |
| Argus's `State` | With `-Zb`, the source's flags. Otherwise TCP's `CON` says that the record was cut | As flags, `RST` and `FIN` have no SYN and would hide a scan. Both sides' flags turn an ACK scan into closing connections. As events, two `FIN` reports would count twice |
| Azure | The last interface and rule set named, and the tuple's direction | The direction alone counts twice through an appliance |
| Uptime's wrap | A start or end within `kMaxReportGap` of 2^32 ms from the arrival is moved | A day's margin would misdate 45 times as many replays of old captures |
| Telegraf | Any unknown log's `flow_start_ms` and the like go before the time of logging | An exporter of its own |
| A time of `0` | It stays 1970 if nothing stands in | Refusing it failed four unit tests, which use it as a time |

A capture that is replayed into a collector 49.7 days after it was taken, to within half an hour, has the bytes of a wrap, and is moved. pmacct's `timestamp_export` prevents that.

## What it costs

User seconds of `ingest --dry-run` on 300,000 rows, as the least, the median and the most of 21 alternating runs on a busy machine. Nine earlier runs had medians 8% and 11% above 0.7.0's.

| Build | nfdump's JSON | goflow2's JSON |
|---|---|---|
| 0.7.0 | 0.373, 0.424, 0.609 | 0.345, 0.371, 0.536 |
| With the new fields | 0.389, 0.424, 0.655 | 0.316, 0.381, 0.582 |
| Not reading an arrival that begins like the start | 0.384, 0.422, 0.657 | 0.343, 0.380, 0.590 |

The last gained nothing, and was dropped.

## Files as people save them

Variants of nine samples showed two misreadings, both fixed: a PAN-OS reply with no count of packets was a call, and text before a Matrix Market banner used up its line of sizes. A damaged protocol such as `UDP.`, or colour codes in a header, can still make one connection count twice.

## What a second tester found

A model that had not written the fixes ran about 200 made-up logs through this build and 0.7.0. The fixes had made these worse, and each now has a case in `tests/support/exporter_rows.py` or `tests/exporters/test_exporter_fields.py`.

| Log | What went wrong | Now |
|---|---|---|
| `flow_start_ms` or the like is empty, 0, an uptime or a wrap off | Refused, or dated 2017 | The time of logging stands in, and shows the wrap |
| An ASA's teardown with packets and no answer | Taken for one of PAN-OS's replies, which hid a scan from port 53 | A count of replies, even 0, or TCP with empty flags, shows a two-way event |
| `OUT_PKTS` repeats `IN_PKTS`, as in the FortiGate's capture | With TCP flags, each reply was a call | Equal counts show no second direction, unless one packet has SYN and RST |
| An AWS beacon of 61 s at two interfaces | The second took over as if the route had changed, and 6 of 8 calls counted | A record with a SYN or a window does not take over |
| One session id at two interfaces | Counted at each | Equal ids tie, whoever saw them |
| Matrix Market's sizes with `+` | Sent as a cell, and the first cell lost | Read as sizes |

Also mended, and wrong in 0.7.0 too: ipfixcol2's name for reverse packets, pmacct's `stamp_updated` as the arrival, `%% MatrixMarket`, and Azure's blobs that are indented or have sorted keys.

An event with packets, and with neither flags nor a count of replies, may be an ASA's or PAN-OS's. From a service's port it is unsure. [AWS's copies](bugs/aws_copy_stands_for_two_calls.md) and [idle connections in Argus](bugs/idle_argus_connection_counts_again.md) were fixed later. No real nProbe was at hand, and if it puts `CLIENT_TCP_FLAGS` in a one-way record of a reply, that reply counts.

## Logs that 0.7.0 has partly sent

A cursor knows a log by its lines, so rows above it stay as they were sent, and only later ones are read the new way. If 0.7.0 sent no entry of a log, as for a hidden scan, it left no cursor and the whole log is now sent.

One fix would have changed which lines are records: Matrix Market's sizes under an indented banner were the log's first record. They stay one, as an "other record", or the file would have passed for a new one. `tests/exporters/test_exporter_upgrade.py` sends half of every case with the real 0.7.0.
