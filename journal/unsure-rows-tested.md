# Unsure rows against a second generator

A model that had not written [the mechanism](unsure-rows.md) drew an hour of 3,000 connections of ten kinds, and 37 kinds of scan and beacon. It wrote them in up to 13 exporters' forms, with one router, two, or asymmetric routes. The connections went as one file, a folder, twelve logs read alone, with four logs missing, and with rows reversed or shuffled. Three forms also went to a node: in turn, side by side, shuffled, half written, and after 0.7.0 had sent five and a half logs.

No route lost a connection, and after 0.7.0's logs no count was too high that 0.7.0 had not made so. But counts passed their bound, and scans and beacons that 0.7.0 counted were unsure, which hides them from the findings. `tests/exporters/test_unsure_rows.py` has the cases.

| Input | Before | The change | After |
|---|---|---|---|
| nProbe's rows with both ways, twelve logs alone | 424 connections counted more than once: a keep-alive or a close passed for a probe, though its row showed the server's ACK | Such a row is unsure | 2 |
| The same from `ra -Zb` | 335 | Read the server's flags | 92, all resets by the client. With those unsure too, 0 |
| Two routers, rows reversed | 294: the second router's SYN came after the rest | A record within a known connection's lifetime is unsure | 0 |
| One router, rows shuffled, as by `nfdump -O bytes` | 15 tunnels | A record that comes after a later one of its flow ends the trust up to there | 0, and up to 2 with other routes |
| AWS's default fields, in order | 515 idle connections counted at each keep-alive | One or two packets cannot be a call. After an answered connection they are unsure | 63, which were open at the start |
| AWS with flags, a run for each log | Each idle connection was unsure once in every log that had it: its flags hide ACK, so it was not handed on as open | Infer the ACK | Exact |
| A UDP beacon of 20 s every 300 s, in a log that was busy and became quiet | Each silence was a gap, so each call was unsure | A silence that soon follows another teaches the log's pace | Only the first is unsure |
| Scans by RST, by ACK with data or with slow retries, and by two FINs | All unsure | TCP joins the volleys | All count |
| An unknown exporter's probes, with the answer's RST in the same row | All unsure | Two packets may be a probe and its answer | All count |

`ingest --dry-run` took 1.26 to 1.54 processor seconds for 723,000 nfdump rows, against 1.17 to 1.41 before. For 762,000 of AWS's rows from two interfaces it took 1.11 to 1.57, against 1.42 to 1.53. These are three alternate runs each on a busy machine, so a cost of a tenth would not show. The real logs give the same rows as before.

## Wrong guesses

- The first volleys of TCP took records of any size. `RosterTest` has connections that all call from port 50000, and its closings of nine packets counted again. A volley now needs bytes, as UDP's does, and at most the eight packets of a question and its retries.
- A count of answers does not show an answer: some routers repeat a flow's own count there, and their ACK scans would have been unsure. It is believed once a row of the log has two counts that differ.

## Limits

| The input | One truth | The other | Chosen |
|---|---|---|---|
| A short TCP record with no flags, long after the last between its ports, with over two packets or after a gap | An idle connection goes on | A beacon from a fixed port | It counts, or a beacon could hide |
| Two logs of one time, whose rows name no device | One device's own logs, with none missing | Two devices, and one's log is missing | No gap. `--sensor` tells them apart |
| The next record of a tunnel is missing, in a log that has been in order so far | The tunnel ended, and another began | The rows are shuffled, and it comes later | It counts |
| A second silence soon after a first | The log has become quiet | Two missing logs around a tiny one | No gap |
| A slow UDP scan with retries, or one between like ports, at the feed's very start | A scan | Tunnels that were open, or replies | Unsure |

Three more were fixed afterwards: [copies in separate runs](bugs/copies_in_separate_runs_count_twice.md), [a backfill across the upgrade](bugs/backfill_across_the_upgrade_counts_twice.md) and [forged segments](bugs/forged_segments_hide_a_scan.md).
